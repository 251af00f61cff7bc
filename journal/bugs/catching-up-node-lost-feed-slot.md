# A slot was declared lost while its only holder caught up

**Found by** a rerun of the reproduction for [the discarded log](rejoin-discarded-feed-log.md), which still failed after that fix.

**How it showed.** The restarted node kept its log, but the consumer got `55000`.

**Cause.** The sequencer marks a slot as purged once every member that can have log has answered without it. It omitted the members that do not serve yet, which include a restarted one during its replay. A stream's search for log omitted them too.

**Fix.** Both ask every member.

**Cost.** A joiner that is down delays the verdict on a purged slot until it returns, as any other member does.

**Test.** `RetentionSlotTest.aFeedIsNotLostWhileAMemberThatIsCatchingUpCanHaveItsLog`.
