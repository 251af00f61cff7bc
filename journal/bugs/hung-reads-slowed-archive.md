# A source whose log reads hung slowed the archive to one read a minute

An independent tester (a model) suspected it; it was then reproduced on real nodes.

**Symptom.** While one member answered reports but hung on log reads, the archive advanced by one read a minute, although other members had the log.

**Cause.** The archiver skipped a source after a failed read only until its next answer to a report. It then preferred it again, and waited another 60 s.

**Fix.** Among the members that have the next record, it prefers the one whose last failed read is oldest. It abandons a read from a member that has
failed before once a more reliable one has the record.

**Cost.** The first hung read still takes 60 s. `log archive --once` exits with 3 once all reads have failed for 60 s, instead of retrying forever.

**Test.** `ArchiveWriterTest.avoidsASourceThatAnswersReportsButFailsReads`, `abandonsTheReadFromAFailedSourceOnceAnotherHasTheRecord` and `ReadFailuresTest`.
