# `log dump` and `log prune` exited with 1 on a damaged archive

Found by reading, and reproduced with one changed bit in an archived segment. The manual says 5, so a script could not tell damage from other errors.

**Cause.** Only `OutputDirectory` translated `MalformedDataException`, and these two commands have no output directory.

**Fix.** Both use that translation.

**Cost.** None.

**Test.** `ArchiveTest.dumpAndPruneExitWithMismatchOnADamagedArchive`.
