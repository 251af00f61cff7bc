# Many connections exhausted a small heap

Suspected by an independent tester (a model), and then reproduced. Each connection held two small prepared statements and a
suspended portal, about 130 KB within its allowances. A node with `--memory 512MiB` exited at 1,577 connections, and one with 256
MiB at 656. With 1 GiB and full query memory, it exited when 1,870 TLS connections had filled their allowances.

**Cause.** The allowances are outside the client budget, and the limit of 2,000 connections did not depend on the heap.

**Fix, in part.** `MemoryPlan` admits one connection for each 256 KiB of heap, which changes nothing from `--memory 1GiB` on.
Only 4 or 8 KiB of each `MemoryAllowance` is guaranteed. The rest comes from a shared reserve of an eighth of the heap, and then from the client budget.
The last case now leaves 404 of 512 MiB in use. 1,980 connections with 20 prepared statements each still ran point reads, sorts of 200 rows and open transactions of 20 rows beside full query memory.

**Open.** The guaranteed parts, about 50 KiB, and up to 90 KiB of TLS records and input stay outside both. No statement can be refused instead, because the connection needs them to receive one.
If 2,000 connections hold all of that at once, they exceed their quarter of the heap below about 6 GiB. That is calculated; no run has shown it. Only a lower limit on connections would cover it.

**Cost.** A node with 512 MiB refuses the 1,025th connection with `53300`. While both the reserve and the budget are full, a statement or transaction above its guaranteed part gets `53200` or `54000`.

**Tests.** `ConnectionLimitTest`, which marks the open part as expected to fail, `MemoryAccountTest` and `RetainedOutputTest`. Each test of `ServerTestBase` ends with a check that the reserve is empty.
