# `log archive --once` reported a gap while a node was only down

Found by an independent tester (a model). The one node with the unread log was restarting. The command exited with 5, whose remedy, `log release`,
gives up that log.

**Cause.** Only the archiver without `--once` checked that every member had answered.

**Fix.** Both modes decide in `handlePossibleGap`, from one snapshot of the members' answers. With a member missing, `--once` exits with 3 and names it.

**Cost.** A real gap gives exit code 3 instead of 5 while any member is down.

**Test.** `ArchiveWriterTest.reportsNoGapWhileTheMemberWithTheUnreadLogIsDown`. `reportsAGapOnceEveryMemberHasAnswered` covers real gaps.
