# Damage that the page cache hid blocked every join

An independent tester (a model) found it on real processes.

**Symptom.** One block was overwritten on a source's device. The joiner fetched the same damaged chunk without end, and the source found its
file intact.

**Cause.** Chunks are sent with direct reads, but verification and the scrub read through the page cache.

**Fix.** A file that has a digest is verified with direct reads, which covers the scrub and the reuse of a suspected file. A joiner also
[leaves a source](source-sends-no-chunks.md) that sends no intact chunk.

**Cost.** Those reads always reach the device. A file's last partial block, and any file on a file system without direct I/O, is still read
through the cache, as its chunks are.

**Test.** `DeviceErrorTest.findsDamageThatThePageCacheHides`.
