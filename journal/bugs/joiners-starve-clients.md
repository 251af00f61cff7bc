# Joiners took the processors of the nodes on their machine, and writes timed out

**Found by** an independent tester (a model), with twelve nodes and twenty joiners on 16 cores.

**How it showed.** At 12,000 txn/s the write p50 rose to 6 to 26 s during the joins, and up to 167,586 writes timed out.

**Cause.** The kernel shares processors by runnable thread, and nothing bounded the sum of the joiners' threads: the start, compilers,
compaction and apply as well as the copy. Nice values only change each thread's weight, and need a privilege to be undone.

**Fix.** While a node's clients have a backlog on busy processors, nodes without clients confine themselves to a shrinking affinity mask, and
first joins are admitted a few at a time ([processor-sharing.md](../processor-sharing.md)). In the same set-up no write timed out, and the
p99 was under 0.4 s with and without the privilege.

**Tests.** `SharedMachineTest` with real processes beside a stub's reservation, and `ProcessorSharingTest` with a modelled machine. Both fail if reservations are ignored.
`RequestMeterTest` covers the signal.
