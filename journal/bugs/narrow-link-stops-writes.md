# Joiners on a source's narrow link made it refuse writes

Found by an independent tester (a model).

**Symptom.** Eight joiners shared a voter's uplink of 12 Mbit/s. One client there committed 3 MiB, and from then on no client of
that node committed: they waited, or got `40003` and `57P03`.

**Cause.** A commit was one call with a timeout of 5 s. On a fraction of the link it took longer, which ended the session that all
clients share. The next session sent it again.

**Fix.** Large operations are sent in fragments, between which other operations pass. `SendWindow` limits the unacknowledged bytes
to what the link carries in a few hundred milliseconds, so that no call waits long behind others. A longer timeout would have
slowed every failover. Fragments alone let the small commits through, but not the large one: beside 32 bulk connections, TCP
stalled for over 5 s at a time. So a node also starts no upload while a call is unacknowledged for over a second.

**Cost.** After an idle second, a commit above 128 KiB takes one more round trip for each doubling of its size. Fragments are
copied once more on each side. A link needs about 7 kB/s. A sequencer that hangs pauses the uploads of writing nodes for a few
seconds. The peer messages changed.

**Test.** In `OverloadTest`: `commitThatNeedsMinutesOnASlowLinkKeepsTheSessionAndDelaysNoSmallOne`,
`fragmentedCommitStartsAgainAfterAFailover` and `reportsCongestionOnlyWhileRequestsWaitOnTheLink`.
