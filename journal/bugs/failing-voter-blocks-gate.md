# A voter with a failing disk answered no poll

Found by an independent tester (a model).

With such a voter among three, the restart of another stopped writes for as long as the fault lasted.

**Cause.** The gate's second poll raises each responder's term, and every response waited until the term was on disk.

**Fix.** A voter whose write of the term fails, or has hung for 10 s, answers polls with the term in its memory.

**Why that is safe.** The raise must keep the responder from supporting a leader of an earlier term. While its process runs, the term in memory does that; it also grants no vote and takes
no entry until the term is stored. If it restarts, it forgets the raise, but its own gate is closed, and opens in one of two ways:

- By a fence. An earlier term's leader cannot commit one, because every majority contains a responder, and each of those has the raised term or a closed gate.
- By its own poll, which raises the terms again, above any in which a leader can have been elected.

So it is at worst an old disk, which the gate exists for. This is an argument that the simulator's invariants check; the Spin models do not have the case.

**Failed attempt.** With polls alone, one of 2,700 seeds stalled: the failing voter had the most advanced log, which became the floor, and it refused the fetch of that log's end.
A fetch promises nothing, so it is answered too.

**Cost.** None.

**Tests.** `DiskFaultTest.voterWithAFailingDiskAnswersThePollOfARestartedOne`, and `othersFetchTheLogOfAVoterWithAFailingDisk`.
