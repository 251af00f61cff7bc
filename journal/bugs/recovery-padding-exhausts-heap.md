# `recover` exhausted the heap of a survivor that was far behind

Found by an independent tester (a model).

With a view 8 million positions ahead of its log, the survivor ended with `OutOfMemoryError` at each attempt.

**Cause.** A view is never rolled back, so the recovery pads the log up to it with one record for each position. All were in one batch.

**Fix.** The padding is in batches of 65,536 records, each about 1 KiB compressed. The view and the change of voters come last, so an interrupted
recovery can be repeated.

**Rejected.** Lowering the view's position. Incarnations and the fencing of old requests are positions of views.

**Cost.** The time is still proportional to the distance.

**Test.** `ForcedRecoveryTest.padsTheLogToADistantViewInSmallBatches`.
