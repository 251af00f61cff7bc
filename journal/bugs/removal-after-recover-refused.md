# After `recover`, a stopped archive prevented the removal of the lost node

**Found by** an independent tester (a model), who reviewed the check of a silent node's removal.

**How it showed.** `node remove` said that no remaining node had the log after position 0, although the survivor had all that the archive needed.

**Cause.** A slot from before a recovery pins the whole log, and that position was also reported as the slot's.

**Fix.** The reported position is the lower of the slot's and that of each later recovery. The pin is unchanged.

**Test.** `RetentionSlotTest`, in the case of an archive that is ahead of a recovered log.
