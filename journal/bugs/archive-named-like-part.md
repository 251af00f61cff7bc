# No command read an archive named like a part

**Found by** an independent tester (a model).

**How it showed.** Archiving to `log-203006` succeeded, but `restore`, `log dump` and `log prune` found no change log.

**Cause.** The name alone told the directory of a part from that of an archive.

**Fix.** A directory with a lock file or a part is an archive. Existing ones become readable.

**Test.** `ArchiveWriterTest.readsAndPrunesAnArchiveThatIsNamedLikeAPart`.
