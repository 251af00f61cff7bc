# The archiver ignored a restored cluster while an old replica ran

Found by an independent tester (a model). After `restore --new-cluster` at the same endpoints, the archiver polled a surviving replica of the old
cluster without a warning. The new cluster reported no lag and purged its log.

**Cause.** The [earlier fix](archiver-silent-after-restore.md) asked `--endpoints` only while no member answered, and used only the first endpoint
that served, which can be that replica.

**Fix.** `EndpointPoller` asks every endpoint in the background, so an unreachable one delays no batch. Once the archiver has its source's last record,
it registers with another cluster that serves at an endpoint, and exits with 5. It continues if its own cluster is at an endpoint too and has a sequencer.

**Cost.** One `/status` request to each endpoint every 2 s.

**Test.** `ArchiveTest.archiverExitsIfAnotherClusterTakesAnEndpointWhileAnOldReplicaAnswers`.
