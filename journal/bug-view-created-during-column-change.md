# A column change missed a concurrent view

Found by reading the code. A transaction added a column while another created a view whose `USING` that column makes
ambiguous. Both committed, and the view no longer worked.

**Cause.** The column change checks the views that it finds in an untracked scan of the catalog, so that it does not conflict
with every other schema change.

**Fix.** Creating a view writes a key for each object that it reads, and a change of that object's columns reads the key.

**Cost.** One small key for each object that a view has used.

**Test.** `ConcurrentSchemaChangeTest.newColumnConflictsWithAConcurrentViewOnItsTableOnly`.
