# A replaced voter was removed late, so one more failure stopped writes

Found by a rerun of an independent tester's (a model's) script that replaces three voters in turn. It stopped the second voter as soon as the first one's replacement was
listed as a voter. Two of four voters remained, and writes waited.

**Cause.** A replacement adds first, and removes second. The removal waited for the next planning step, up to 100 ms, and since
[the check of the remaining voters](removal-beside-dead-voter.md) for a second one. The view showed the new voter during that time.

**Fix.** When a change commits and leaves an even number of voters, the leader plans the next change at once, before it tells the sequencer. If that removes a voter that does not respond,
its record precedes the view's. So whoever sees the new voter also has the removal committed. The check is not needed there: a removal from an even number lowers the majority by one.

**Rejected.** Removing first. It has no such interval, but leaves two voters if the replacement then fails, and images of two voters [are harder to tell from current disks](../old-voter-sets.md).

**Limit.** A second failure before the new voter is listed is still a failure of two of three voters.

**Cost.** None.

**Test.** `VoterChangeTest.toleratesAnotherFailureOnceAReplacementIsListedAsAVoter`, for the leader and for a follower.
