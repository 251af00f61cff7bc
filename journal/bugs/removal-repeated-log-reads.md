# `node remove` of many replicas timed out beside an intact log

**Found by** an independent tester (a model).

**How it showed.** One command removed 12 replicas while three stopped archives had 450 MB unread. It failed partway with "it has not finished reading its log".

**Cause.** [The verification](removal-counted-unusable-log.md) read the range once for each pair of removed node and archive, on one worker. Only reads of at least 2 s were reused.

**Fix.** A request also reuses the reads that have ended since it was received.

**Cost.** None. A later removal still repeats a short read.

**Test.** `RemovalGuardTest.concurrentRemovalsShareOneReadOfTheLog`.
