# Open: replicas keep a slow source of their tail

`bin/simulate 46761 1` at `9a585079` fails `progress`. It is one of 20,000 seeds. The seed passes at later commits, none of which addresses it.

**Trace.** Node 1 has a slow disk, and all nodes restart. Two replicas start successor generations whose logs begin at position 16, far behind their own position 290, and take that tail from node 1.
They then keep their old generations, "because they can catch up", and subscribe to node 1 again and again. After a minute they have reached about 560 of 2,215.

**Suspected, not confirmed.** Only node 1 still has the old log, because it purges late. Each search then finds it again, and nothing compares the replay's rate with the log's growth to start a copy.

**Attempts at a directed test.** A replica served within a minute in all three: with the slow voter as the only reachable source for 10 s, with slow log reads or all workers slow, and with a pin that left the old log only on a voter with slow log reads.
