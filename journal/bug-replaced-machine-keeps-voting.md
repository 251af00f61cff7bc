# A frozen voter kept its ID after a copy took over its address

Found by an independent tester (a model).

A replacement started from a copy of the frozen machine's volume, under the same `--advertise`. When the original continued, both held the ID. An only voter sold a seat twice, and one of three voters had two votes.

**Cause.** The address was checked only at a start. A process that learned of a later incarnation only stopped its SQL.

**Fix.** After a pause of 5 s, a process leads, votes, acknowledges and confirms reads only once it has asked its peers again who answers at its address. It exits if that is another process.
The check holds from the end of the pause, not from the next tick. A process also exits when a view has a later incarnation of its ID.

**Rejected.** Treating each pause as a restart, which with three voters needs all of them. Requiring `confirm-move` of the replacement, which cannot be told from a reboot.

**Limits.** The original cannot tell while it reaches no member and its own connection still leads to itself. Nor does it check if it was only cut off, or if its monotonic clock stopped with it. It then
acts until it gets a newer view, and an only voter may never get one. Stop a machine before its address moves.

**Cost.** A leader that pauses for 5 s needs an election, even the only voter. A paused node resumes after one round trip, or up to 3 s if peers are silent.

**Tests.** `HistorySimulationTest.pausedOnlyVoterCommitsNothingAfterACopyHasTakenItsAddress`, and `processEndsWhenItsNodeIdHasALaterIncarnation`.
`runningOnlyVoterCommitsNothingAfterACopyHasTakenItsAddress` shows the open case.
