# `node confirm-move` reported no lost commits after a reboot

**Found by** reading, and reproduced on real processes.

**How it showed.** An only voter started on an old directory at a new address, without a valid commit mark. `/status` said "that loses nothing", the command exited with 0, and 20 of 40 acknowledged rows were missing.

**Cause.** Two kinds of evidence were ignored.

- The confirmation of the move also ended the wait for the members that can have later commits, which no message had named.
- A mark from before a reboot counted as absent. It is never synced, so it can be too low, but it is never too high.

**Fix.** The first confirmation of a move fails while a member with data is silent, or an unconfirmed process of the cluster has later commits. A member that has moved too
counts as present, so a move of a whole intact cluster still takes one command. A mark with another fingerprint is a lower bound: it can prove a log old, never current.

An independent tester (a model) then used a replica that joined after the image, so a silent `--join` address counts as a missing member too (`confirmationReportsASilentSeedThatJoinedAfterTheImage`).
A second running copy of the same image still passes for the missing member, because an unconfirmed process reports no identity. The fault model excludes that confirmation.

**What cannot be fixed.** Take a single node whose directory is rolled back, and whose state directory is lost or rolled back too. Every input of its start equals
that after a power loss at the time of the image, and that start must serve.

**Failed attempt.** The same report without a move also refused a confirmation during the first survey, which `HistorySimulationTest` showed.

**Not built.** A synced mark would cover a power loss, but needs a second fsync before each acknowledgment. A mark on the data's device would cover the restore of only the data directory,
but adds a write to that device for each batch.

**Cost.** A moved voter of one or two needs a second `confirm-move` if a member is down. A single node that is restored on purpose now needs that command after a reboot too,
if its state directory is on another device.

**Tests.** In `OldImageSimulationTest`: `confirmationReportsLostCommitsAfterAReboot`, `confirmationBesideAMovedReplicaFailsOnlyIfThatHasLaterCommits` and
`rebootedSingleNodeWaitsOnlyIfItsStoredMarkIsBeyondItsLog`. Also `CommitMarkFileTest.markWithAnotherFingerprintIsALowerBound`.
