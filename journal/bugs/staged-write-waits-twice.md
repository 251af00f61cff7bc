# A staged transaction waited twice for a sequencer

**Found by.** An independent tester (a model), with the history checker.

**How it showed.** The majority was paused while a query string staged 19 MB. The client got `57P03` after 64 s instead of about 30 s.

**Cause.** A chunk with an unknown outcome cannot have committed its transaction, so it was reported as a conflict. The origin retried that, and waited for a sequencer again.

**Fix.** An unknown outcome carries its cause. If that is the lack of a sequencer, the statement gets `57P03`. A failed scan of the log, as after `recover`, remains a conflict.

**Cost.** An outage of 30 to 60 s now fails such a transaction, as it does a small one.

**Test.** `StagingTest.chunkWithoutASequencerFailsWithoutARetryableConflict`.
