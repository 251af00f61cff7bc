# No leader after successive disk losses

Found by simulator seed 63,909 at `45356db4`, one of 100,000. It violated `liveness`; no write was lost. The defect was in the simulator's operator, and the product is unchanged.

Two of five voters were wiped, and a third, node 2, restarted with an exact voter mark. Its status named `node confirm-disks`, and the operator never ran it.

**Cause.** Node 2 was behind the retention. Its previous start record had committed, but its log ended at position 133 and its gate's floor was 544, both before that record.
To its peers, that equals a run of a copy on another machine, which can have committed together with the two wiped voters. So they rejected the mark, as [its limits](../voter-mark.md#limits) state, and the wait is required.
The operator assumed that every exact mark on an intact disk opens a gate beside an open one. With the command, the same seed elects a leader after 0.1 s and commits after the copy, 1.7 s later.

**Wrong guess.** That old and empty voters were a majority. Node 2's disk was intact; it only lagged.

**Fix.** The operator also confirms if the remaining members cannot verify a mark. `MarkVerifier` has three such conditions, and a directed test reproduced the stall for each:

- A view has a start record of the node after its mark.
- All witnesses of the node's clean stop are lost.
- A majority of the voters in the node's own log is lost, and no peer can continue that log.

| Option | Verdict |
|---|---|
| Run the command whenever a status names it | It weakens `liveness`: a product that never used its marks would pass. |
| Derive the conditions from the mark, the views and the running nodes | Chosen. A wait beside a verifiable mark still violates `liveness`. |
| Record the node's own start in its mark | It changes the mark's format and the gate's rules, and a kill between the commit and its reply still leaves the case. |

**Tests.** `UnverifiableMarkTest`. Its three waits fail with the previous operator, and `verifiableMarkNeedsNoConfirmation` is the control.
