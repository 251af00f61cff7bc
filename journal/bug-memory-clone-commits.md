# A node that was cloned with its memory committed as the original

Found by an independent tester (a model).

**Symptom.** A replica was checkpointed with CRIU and restored at another address. The clone's inserts reused hidden row IDs and
overwrote acknowledged rows, and sequence values repeated.

**Cause.** Identity was checked only when a process started. The clone had the original's node ID, incarnation and reserved
counter values, and opened a session with a later epoch.

**Fix.** To open a session, an origin states the last call that it has sent. If the sequencer has received a later one of that
incarnation, the sender is a copy, and stops serving until it is restarted. An origin makes four calls a second even when idle. A
call that repeats a sequence number no longer ends the original's session. This was not run with CRIU.

**Cost.** The peer messages changed. **One case is open:** the evidence is in the sequencer's memory, so a clone is not noticed if
it reaches a new sequencer before the original does. The original is then the one that stops. Closing it needs the evidence in the
log, or a scan of the log before each session.

**Test.** `CommitPathTest.copyOfARunningProcessIsFencedAndDisplacesNobody`. `copyThatReachesANewSequencerFirstIsFenced` shows the
open case, as an expected failure.
