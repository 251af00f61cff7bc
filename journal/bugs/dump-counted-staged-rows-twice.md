# `log dump` counted the staged rows of 0.1.0 and 0.2.0 twice

Found by reading, and reproduced on a log of 0.2.0. The dump listed a large statement's rows at its commit, and again at the commits that moved them out of the stage.

**Cause.** The dump recognizes a move by its missing user name, but no commit in a batch of version 1 has one.

**Fix.** In such a batch, a commit is a move if a published stage has all its keys. A user's write of a staged key also deletes the stage's entry, so it still counts.

**Cost.** For such a log, the dump keeps an 8-byte hash of each staged key until its stage is deleted. If `--from` lies after the staged rows, they count at their moves.

**Test.** `RowCounterTest.countsTheStagedRowsOfVersion1Once`.
