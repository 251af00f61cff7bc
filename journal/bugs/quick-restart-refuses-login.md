# A quick restart behind HAProxy refused logins

**Found by** CI, in one run of `ReleaseUpgradeTest`.

**How it showed.** Two connection attempts within 60 ms got "the node is not serving yet", in `REGISTERING` and `CATCHING_UP`. No statement failed.

**Cause.** A node without clients exited before any health check had seen its 503, and a killed node never sends one. HAProxy counts such a node as
ready until five checks have failed, which takes 2.5 s. A node that listened again before that got logins until the next check.

**Fix.** `/readyz` answers 503 for 2 s before the node can refuse a login, at both ends of a restart. A drain lasts that long if anybody has
requested `/readyz`. A node with a log opens its SQL port when it serves, or 2 s after its first answer to `/readyz`, but within 5 s; until then HAProxy
selects another node. I first counted from the start of the HTTP listener, and a reviewer (a model) noted that a cold JVM can answer later than that. The start's half covers
a kill and an upgrade from 0.4.0, and the stop's half a rollback to it.

| Other option, by reasoning | Why not |
|---|---|
| `fastinter 10ms` in HAProxy | It only narrows the window, and a route that is missing for 50 ms would end all sessions. |
| `observe layer4 on-error mark-down` | A draining node refuses connections too, and would lose its sessions. |
| Let early logins wait until the node serves | A driver with several hosts would wait instead of trying the next. |

**Not covered.** A killed node that returns as quickly on an empty disk, as a tester (a model) showed. It is a joiner, and those promise `57P03`.

**Cost.** A stop behind a load balancer takes at least 2 s. A node serves no later.

**Test.** `LoadBalancerTest.quickRestartRefusesNoLogin`. The window is part of one check interval, so without the fix it failed in 3 of 4 runs
after a kill, and in 2 of 6 after a stop. With the fix all ten passed.
