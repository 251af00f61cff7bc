# `node confirm-move` lost commits after promising to lose nothing

**Found by** reading, and reproduced on real processes.

**How it showed.** An only voter's log manifest and one entry were damaged, so its start cut the log. The directory had also moved to another path and address.
`/status` advised `confirm-move`, "that loses nothing". The node then served without two acknowledged rows.

**Cause.** A confirmation skipped the whole `RollbackCheck`, including the commit mark beyond the log, which no message had mentioned. The message about a replica that is down made the same promise.

**Fix.** A confirmation overrides the mark only after the node has reported the loss. Otherwise it fails with that report, so that the operator can start a node that has the commits.

Two voters needed [another fix](confirm-move-of-two-voters.md).

**Cost.** Accepting the loss after a move takes a second `confirm-move`. A reboot or a move to another machine needed [a further fix](confirm-move-after-reboot.md).

**Test.** `OldImageSimulationTest.confirmationLosesNoMarkedCommitsBeforeTheirLossIsReported`.
