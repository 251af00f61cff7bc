# A validated foreign key had an orphan

Found by an independent tester (a model). While a foreign key was validated online, `ALTER COLUMN TYPE ... USING id + 1`
changed the parent's keys. Both statements succeeded.

**Cause.** The type change skips keys that are not validated, and the validation noticed only a rewrite of its own table.

**Fix.** The type change ends the validation of each constraint that it affects: it drops one that is being added, and gives
a `NOT VALID` one a new ID. Rejected: comparing the types in each batch, which misses a change that is undone between two
batches.

**Cost.** The online statement gets `40001`. A constraint that 0.3.0 validated wrongly stays as it is; dropping and adding it
in one transaction names a violating row.

**Test.** `OnlineSchemaChangeTest.typeChangeEndsTheAdditionAndTheValidationOfAConstraint`.
