# A removal that raced with a promotion ended a voter that the majority needed

Found by the simulator, in one of 10,000 seeds.

**Symptom.** `node remove` named a replica whose promotion was still uncommitted, and another voter then died. The node drained
its clients and exited with 1, "no majority of the voters would be live". With it the majority was gone.

**Cause.** For a moment the view listed the node as leaving and without a vote, so it began to drain. Its final request to leave
was then rejected, and the lifecycle treats every rejection as fatal.

**Fix.** The node repeats that request. Each rejection means that the cluster needs its vote or its data, so it keeps both until
it can leave.

**Cost.** Until then it serves no SQL, unless it is restarted.

**Test.** `RemovalDuringPromotionTest`.
