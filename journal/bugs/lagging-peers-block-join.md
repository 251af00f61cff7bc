# A current joiner waited for its lagging peers until the load ended

**Found by** an independent tester (a model).

**How it showed.** The only serving node applied its log about 10 s late, on a slow disk. A joiner without lag stayed in `CHECKING_DIGESTS`.

**Cause.** Each attempt appended a new barrier, and waited 3 s twice for a peer's digests there. A successor generation had the same
mistake: each attempt took the leader's newest commit point.

**Fix.** `DigestComparison` asks a peer for the same barrier until it answers, and moves it to the newest only if it has no digests there.
`SuccessorComparison` accepts any digest at or after its first commit point, and keeps the log from there. The comparison is as strict as
before, and the node still passes a new barrier before it serves.

**Rejected, by reasoning.** A timeout that doubles never catches a peer that applies at under half of the log's rate. One barrier for all
peers hangs if a restarted peer has passed it while another is silent.

**Tests.** `JoinLivenessTest.copyFinishes` with `LAGGING_PEERS`.
