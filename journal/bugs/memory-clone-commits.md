# A node that was cloned with its memory committed as the original

Found by an independent tester (a model). A replica was checkpointed with CRIU and restored at another address. The clone's inserts reused hidden row IDs and
overwrote acknowledged rows, and sequence values repeated.

**Cause.** Identity was checked only when a process started. The clone had the original's node ID, incarnation and reserved
counter values, and opened a session with a later epoch.

**Fix.** To open a session, an origin states the last call that it has sent. If the sequencer has received a later one of that incarnation, the sender is a copy, and stops
serving until it is restarted. A new sequencer has no such evidence. So before its first session of a term, an origin reads its log from its last response to the start of that term, and
stops if it finds a commit of its incarnation that it has not sent. That also covers a clone whose clock steps back: it cannot send a transaction ID that the original has committed.
The log does not show a `nextval` without a commit, and can have a gap, so every node also drops its reserved blocks when the sequencer changes. This was not run with CRIU.

**Rejected.** A call from the sequencer to the member's address before each session: a node with a one-way link could then not commit.

**Limits.** If the log has no such commit, or has a gap, the first of the two processes to reach the new sequencer keeps the ID, and the other stops.
A clone of an only voter is [its own sequencer](replaced-machine-keeps-voting.md).

**Cost.** After a failover, a node opens its session only once its log has reached the new term, and its next `nextval` waits for a reservation. Sequences get a gap, as at a restart.

**Tests.** `CommitPathTest.copyOfARunningProcessIsFencedAndDisplacesNobody` and `copyThatReachesANewSequencerFirstIsFenced`;
`SequenceTest.usesNoBlockThatWasReservedUnderAnEarlierSequencer`.
