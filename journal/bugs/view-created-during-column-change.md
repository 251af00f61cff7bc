# A column change missed a concurrent view

Found by reading the code. A transaction added a column while another created a view whose `USING` that column makes
ambiguous. Both committed, and the view no longer worked.

**Cause.** The column change checks the views that it finds in an untracked scan of the catalog, so that it does not conflict
with every other schema change.

**Fix.** Storing a view writes a key for each object that it reads, and a change of that object's columns reads those keys.
Rejected: one key for each object, whose read is not validated after the same transaction has written it.

**Cost.** One small key for each reference.

**Tests.** `ConcurrentSchemaChangeTest.newColumnConflictsWithAConcurrentViewOnItsTableOnly`, and `newViewConflictsWithAConcurrentColumnOfItsTable` for the other commit order.
On a real node, the second commit gets `40001` in both orders.
