# The shipped archive unit could not start on the documented secrets

Found by an independent tester (a model). It exited with 2 for a missing `pgpass`, which systemd does not retry. No archive had registered, so no
alert fired.

**Cause.** The archiver reads the members' peer addresses over HTTP, which needs a password. The unit named a node's secrets directory, which must not
have one, and the manual did not mention it.

**Fix.** The unit has a secrets directory of its own, and logs in as the read-only user. The manual has the commands that install it, and the
commands' help names the file.

**Cost.** An installed unit that is replaced needs the new directory.

**Test.** `ArchiveTest.joinerLearnsOfAStoppedArchiveAndTheLastNodeWithItsLogIsNotRemoved` archives with those files and options.
