# The archiver waited silently beside a restored cluster

Found by an independent tester (a model). After `restore --new-cluster` at the same addresses, it archived nothing, kept running, and no alert fired.

**Cause.** It took a refusal by another cluster for silence, and never asked `--endpoints` again. The new cluster knew of no archive, so it reported
no lag.

**Fix.** While no member answers, it asks `--endpoints` every 2 s. If its own cluster answers, it learns the members again, which also covers the
replacement of all of them. If another cluster serves there, it registers with that one, which then keeps its log and raises the lag alert, and exits
with 5.

A second tester found the same stall after all nodes had moved to new peer addresses.

**Cost.** The new cluster needs a `log release` once it has its own archive.

**Test.** `ArchiveTest.archiverFollowsACertificateRotationAndExitsIfAnotherClusterTakesTheEndpoints`.
