# A delayed write of the first manifest blocked an archive

**Found by** an independent tester (a model).

**How it showed.** A retried request took effect late, and every later start of the archiver exited with 5.

**Cause.** The first manifest is empty, and the writer refused it beside segments.

**Fix.** The writer continues from that manifest as from any old one, by reading the later segments. This also repairs the archives that are blocked already.

**Test.** `BucketPartTest.continuesAfterADelayedWriteOfTheEmptyManifest`.
