# Reading one part ignored the archive's cluster version

**Found by** an independent tester (a model).

**How it showed.** 0.4.0 read `--archive A/log-000001` of a finalized cluster, although it refuses `--archive A`.

**Cause.** It looked for the marker in the given directory.

**Fix.** Readers use the archive's marker. The archiver also marks the part that it writes, for the released 0.4.0.

**Test.** `LogArchiveTest.aPartsDirectoryHasTheClusterVersionOfTheArchive`, `ArchiveTest.previousReleaseRefusesAPartOfALaterClusterVersion`.
