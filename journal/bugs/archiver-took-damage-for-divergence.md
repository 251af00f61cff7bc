# After `recover`, the archiver stopped at a damaged entry that it had already archived

Found by an independent tester (a model). `recover` discarded archived commits, and an old entry of the survivor's log had one changed bit. Every
`log archive --once` exited with 5, and `restore` gave the discarded history.

**Cause.** The search for the last common batch took any refused read for the divergence, so the new part began at the damage. Damage at the archive's
first cursor was reported as a gap.

**Fix.** The search continues at the next archived batch boundary. Hashes are chained, so a shared boundary confirms the batches before it. If the
divergence itself is unreadable, the archiver searches the other members, and otherwise retries without starting a part.

**Cost.** One request for each archived batch that the member cannot read. [A restart](damage-hides-rest-of-segment.md) could make the divergence unreadable too, until that was fixed.

**Test.** `ArchiveWriterTest.continuesAfterARecoveryBeyondADamagedEntryThatIsArchived`, `continuesAfterARecoveryIfTheSurvivorIsDamagedAtTheStartOfTheArchive`
and `searchesAnotherMemberIfTheOldestLogIsDamagedAtTheDivergence`.
