# The archiver stopped after a certificate rotation

Found by an independent tester (a model). After the documented rotation and a restart of the node, `log archive` neither archived nor exited.

**Cause.** It read its certificates only at its start.

**Fix.** It reloads them every 2 s, and keeps the previous ones while the files are unusable. While no member answers, it logs a warning with the
reason every 30 s.

**Cost.** Three small files are parsed every 2 s.

**Test.** `ArchiveTest.archiverFollowsACertificateRotationAndExitsIfAnotherClusterTakesTheEndpoints`.
