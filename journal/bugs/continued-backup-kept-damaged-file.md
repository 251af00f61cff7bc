# A continued backup kept a damaged file

Found by an independent tester (a model). One bit of an interrupted backup was flipped. The repeated command exited with 0, and its backup could not
be restored.

**Cause.** A store trusts a file's stored hash while its size and modification time are unchanged. That suits a node, which scrubs its files and has
peers. The backup then recorded the CRC32C of the damaged bytes.

**Fix.** A backup deletes the inventories of all old files, so it hashes each before reusing it. It also checks the block checksums of the finished
files, after computing their CRC32C, which covers damage during a long backup.

**Cost.** A backup reads its files once more, and a continued one also reads what it reuses.

**Test.** `BackupTest.continuedBackupFetchesADamagedFileAgain`.
