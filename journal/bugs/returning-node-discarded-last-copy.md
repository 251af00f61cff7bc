# A returning node discarded the last copy of an unread log while a peer was stopped

**Found by** an independent tester (a model).

**How it showed.** One node had the log that a stopped archive and a feed needed, and only a second one continued that log. The first started
before the second, copied, and deleted its log. The archive had a permanent gap, and the consumer got 55000.

**Cause.** A member that did not answer counted as one without the log, and only an optional copy consulted the slots.

**Fix.** The successor is not installed while a slot needs the live log and a member is down, or was down at the tail's last attempt.

**Cost.** The node does not serve meanwhile. A voter that the majority needs does not wait, because dropping the slot needs a commit.

**Test.** `JoinLivenessTest.logThatAnArchiveNeedsIsKeptWhileASilentPeerMayContinueIt`.
