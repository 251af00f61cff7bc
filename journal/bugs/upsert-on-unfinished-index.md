# An upsert used an unfinished index

Found by an independent tester (a model). `ON CONFLICT ON CONSTRAINT` named a unique constraint that was still being built,
missed the existing row and inserted a duplicate.

**Cause.** Only the inference from columns required a published index.

**Fix.** No unpublished index is an arbiter. That includes `ON CONFLICT DO NOTHING` without a target, which could discard a
row because of a constraint that never came to exist.

**Cost.** Until the build ends, naming the constraint gives `42704`, and a duplicate that the index already knows gives
`23505`.

**Test.** `OnlineSchemaChangeTest.unfinishedUniqueConstraintIsNoArbiter`.
