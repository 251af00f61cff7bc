# A transaction of 10 MB over 2,000 tables took minutes

Found by an independent tester (a model).

**Symptom.** A block inserted ten rows into each of 2,000 tables. Once its writes were large enough to be staged, it did not
commit within a minute.

**Cause.** Each relation has a stage. Each stage's chunk was a record of its own, which searched the directory once for every
stage: cubic time. Opening, publishing and renewing were quadratic, and each deletion rewrote the directory.

**Fix.** A chunk spans relations, the directory is checked and changed in one pass, and a maintenance step moves or deletes up to
16 stages.

**Cost.** None; the stored format is unchanged.

**Test.** `StagingTest.transactionOverThousandsOfRelationsNeedsFewRecords`.
