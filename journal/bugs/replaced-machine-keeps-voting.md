# A voter kept its ID after a copy took over its address

Found by an independent tester (a model). A replacement started from a copy of a machine's volume, under the same `--advertise`. The original was frozen, or still ran.
Both then held the ID. An only voter sold a seat twice, and one of three voters had two votes.

**Cause.** The address was checked only at a start, and only by the starting process. An only voter gets no view from anyone, so it never saw the later incarnation.

**Fix.** After a pause of 5 s, a process leads, votes, acknowledges and confirms reads only once it has asked its peers again who answers at its address. It exits if that is another process,
or if a view has a later incarnation of its ID. Each response to a ping has the sender's incarnation, and a later one also starts that check.
A starting only voter asks each answering node whose pings it receives, and waits while its own ID is among them. Clocks decide only how long it waits.

**Rejected.** Treating each pause as a restart, which with three voters needs all of them. Requiring `confirm-move` of the replacement, which cannot be told from a reboot.
Exiting on the reported incarnation alone: a replica of a discarded history could stop the voter that an operator has confirmed.

**What cannot be fixed.** Let no message pass between the original and any other process. Its inputs then equal those of an only voter whose replicas are down, which must commit.
The inputs of the copy and of the replicas equal those after a reboot of the original, which must also commit. So any rule commits on both sides. A lease would stop the
only voter whenever its replica is down, and make commits depend on a clock. A clone of an only voter's memory needs no input at all before it commits. With three voters, a majority decides.

**Cost.** A leader that pauses for 5 s needs an election, even the only voter. An only voter starts no sooner than 1.5 s after its last ping, and after a reboot
no sooner than 1.5 s after each answering node. Two peer messages changed.

**Tests.** In `HistorySimulationTest`: `pausedOnlyVoter...`, `processEndsWhenItsNodeIdHasALaterIncarnation`, `copyOfAnOnlyVoterWaitsWhileAMemberHearsTheOriginal` and
`onlyVoterEndsOnceItReachesAMemberThatFollowsItsCopy`. Two nodes are now [two voters](../two-voters.md), which `firstOfTwoNodesThatReachesNoMember...` checks.
