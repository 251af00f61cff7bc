# A dead voter was not replaced while elections were under 15 s apart

**Found by** an independent tester (a model).

**How it showed.** One of three voters was killed, and another was paused for 3 s after every 10 s. After 92 s and seven terms, the serving replica still
had no vote. Without the pauses it had one after 16 s.

**Cause.** Each term started the 15 s again.

**Fix.** A node keeps each follower's time without progress from the end of its term, and continues that count if it leads again within two minutes.
Any progress resets it, and a follower always has the first second of a term to answer. The count only chooses whom to replace.

The view's `DOWN` would be common to all leaders. It was rejected by reasoning, because it misses a voter that answers pings and takes no entries.

**Cost.** Leaders that alternate count separately, so two need up to 30 s. A voter that returns only during other nodes' terms can be replaced early.

**Tests.** `KnownAvailabilityIssuesTest.deadVoterIsReplacedAlthoughElectionsAreTenSecondsApart`,
`VoterChangeTest.addsUpAVotersSilenceOverTermsUntilItReturns`.
