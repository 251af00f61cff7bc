# A session missed its own online schema change

Found by an independent tester (a model). With `turnstile.max_staleness`, a session did not find the index that it had just
created.

**Cause.** Such reads are bounded by the time of the session's last commit, but an online change commits in transactions of
its own.

**Fix.** The end of an online change, successful or not, counts as a write of the session.

**Cost.** The next read asks for a new read index, as after any write.

**Test.** `OnlineSchemaChangeTest.readThatAcceptsStalenessFollowsTheSessionsChange`.
