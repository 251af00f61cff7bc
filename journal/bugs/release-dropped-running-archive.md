# `log release` gave a running archiver a gap

Found by an independent tester (a model). It happened in three of seven runs, while the archiver was catching up.

**Cause.** A node forgot every archive until its next report, and could purge in between.

**Fix.** A node releases only an archive that has not reported for 10 s, and answers once each has either reported again or timed out. The archiver
repeats its report from another thread while it is blocked. A release that cannot be stored is reported as a failure.

**Cost.** `log release` takes up to 10 s.

**Test.** `ArchiveRegistryTest.releasesAnArchiveOnlyOnceItStopsReporting`.
