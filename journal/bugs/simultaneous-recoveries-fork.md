# Two simultaneous `recover` commands both succeeded

**Found by** an independent tester (a model).

**How it showed.** The only voter was lost, and one of two replicas was behind. It caught up while the first command checked table files, so
a second command chose it. Both printed "Recovered", and each replica sold seat 1 as an only voter.

**Cause.** A command polled the members once, before checks that can take minutes. The source then checked only its own log and term. For
the same reason a command succeeded although a lost voter had returned during the checks, which the new tests found.

**Fix.** The source publishes a claim, polls all members again, and recovers only if it finds no other claim, no new history, the same
responders and still no quorum. See [recovery-evidence.md](../recovery-evidence.md).

**Tests.** `ConcurrentRecoveryTest`, all of whose cases failed before; `MixedReleaseRecoveryTest`; `models/recovery_claim.pml`.
