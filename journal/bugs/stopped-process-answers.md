# A node that a test had frozen still answered

**Found by** CI, in one run of `LoadBalancerTest.clientOfAFrozenNodeGetsAnError`: the query after `SIGSTOP` succeeded.

**Cause.** It is in the tests' tool. `kill` returns once the signal is queued. Linux wakes one thread, and the others run until that thread gets a
processor. On busy cores, a thread of a small echo program answered after `kill -s STOP` had returned in 13 of 300 tries.

**Fix.** `LocalNode.sendSignal` waits until the process is stopped, for every test that freezes one. With that wait, the echo program answered
in none of 300 tries. No test's assertion changed.
