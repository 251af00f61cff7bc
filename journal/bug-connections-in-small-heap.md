# Many connections exhausted a small heap

Suspected by an independent tester (a model), and then reproduced. Each connection held two small prepared statements and a
suspended portal, about 130 KB within its allowances. A node with `--memory 512MiB` exited at 1,577 connections, and one with 256
MiB at 656. With 1 GiB, 1,990 connections left 330 of 512 MiB in use.

**Cause.** The allowances are outside the client budget, and the limit of 2,000 connections did not depend on the heap.

**Fix, in part.** `MemoryPlan` admits one connection for each 256 KiB of heap, which changes nothing from `--memory 1GiB` on.

**Open.** Below about 7 GiB, 2,000 connections that each fill every allowance exceed the quarter of the heap that is left for
them. With a full client budget, that can still end the node. A limit that covers it would be 430 connections at 1 GiB. A shared
reserve for the allowances would avoid that, but needs changes to every holder.

**Cost.** A node with 512 MiB refuses the 1,025th connection with `53300`.

**Test.** `ConnectionLimitTest`, which marks the open part as expected to fail.
