# `node remove` counted on a lagging replica

Found by an independent tester (a model). With the archiver stopped, a replica was down during 200 MB of writes and a join. While it replayed them,
`node remove` of the old voter succeeded. The replica lost its tail and reset its log, and `log archive` exited with 5: the gap was permanent.

**Cause.** `RetainedLog.canContinueArchive` checked where a remaining log begins, but not where it ends.

**Fix.** One remaining log must reach from the archive's position to the end that the removed log had when the check began. The command and
`POST /remove` share that rule in `RemovalGuard.findMissingLog`. Under writes every log lags briefly, so both poll for 5 s before they refuse.
Two overlapping logs do not count as one: `/archives` does not show whether the later one is pinned.

**Cost.** A removal can take longer, and must be repeated if the only other copy needs more than 5 s to catch up. `/archives` and the three removal
RPC methods, none of which 0.3.0 has, carry `logEndPosition`. A [later fix](removal-counted-unusable-log.md) also reads the log.

**Test.** `RemovalGuardTest.aNodeThatLacksTheEndOfTheUnreadLogDoesNotCount` and `waitsUntilALaggingNodeReachesTheInitialEndOfTheRemovedLog`.
