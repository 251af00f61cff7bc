# Many connections exhausted a small heap

Suspected by an independent tester (a model), and then reproduced. Each connection held two small prepared statements and a
suspended portal, about 130 KB within its allowances. A node with `--memory 512MiB` exited at 1,577 connections, and one with 256
MiB at 656. With 1 GiB and full query memory, it exited when 1,870 TLS connections had filled their allowances.

**Cause.** The allowances are outside the client budget, and the limit of 2,000 connections did not depend on the heap.

**First fix, in part.** `MemoryPlan` admitted one connection for each 256 KiB of heap, which changed nothing from `--memory 1GiB` on.
Only 4 or 8 KiB of each `MemoryAllowance` is guaranteed. The rest comes from a shared reserve of an eighth of the heap, and then from the client budget.
The last case now leaves 404 of 512 MiB in use. 1,980 connections with 20 prepared statements each still ran point reads, sorts of 200 rows and open transactions of 20 rows beside full query memory.

That left the guaranteed parts, about 50 KiB, and up to 90 KiB of TLS records and input outside both. By calculation, 2,000 connections exceeded their quarter of the heap below about 6 GiB.

**Second fix.** A bound of 160 KiB for each connection would have needed over 10 GiB for 10,000, and halved the limit at 1 GiB. So the buffers are now charged while they are in use, to an allowance of their own:

| Buffer | Before | Now |
|---|---|---|
| TLS output | Up to 18 KiB, kept while idle | One for each thread, in native memory |
| TLS input, encrypted and plain | Up to 36 KiB, kept while idle | Charged, and released once the input is drained |
| Input | 16 KiB | The same; 2 KiB if there is no memory |
| A message below 16 KiB, or a chunk of `CopyData` outside `COPY` | Up to 64 KiB | Charged from 1 KiB |

What remains is 72 KiB: 52 KiB of guaranteed allowances, and 20 KiB of objects and small buffers. The measured heap of an idle TLS connection with one prepared statement is 12 KB (120 MB for 10,000).
An eighth of the heap covers the first connections. Each further one reserves its 72 KiB from the client budget when it is accepted, up to half of that budget. A fixed partition would have taken the memory from the queries of nodes with few connections.

**Cost.** The limit fell from 1,024 to 924 at 512 MiB, and from 512 to 340 at 256 MiB. Beyond the first eighth, idle connections reduce the client budget by six times what they use, and a full budget refuses new ones, cancel requests included.
While both the reserve and the budget are full, a statement or transaction above its guaranteed part gets `53200` or `54000`, and a TLS record above 2 KiB ends its connection with `53200`.

**Tests.** `ConnectionLimitTest`, `ConnectionMemoryTest`, `MemoryAccountTest` and `RetainedOutputTest`. Each test of `ServerTestBase` ends with a check that the reserve is empty.
