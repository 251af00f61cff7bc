# A source with little free space refused joins without a reason

An independent tester (a model) saw the missing reason, and suspected the rest from reading.

**Symptom.** A joiner stayed at 0 bytes with no reason in its status. Log that was kept for a stalled archive could cause that on a disk
with room for the copy.

**Cause.** A node offers no snapshot while less than a sixteenth of its data is free, and that check counted purgeable log as used. The
joiner only logged the refusal.

**Fix.** Purgeable log counts as free while 256 MiB really are. A joiner that has had no snapshot for 5 s reports `SOURCE_UNAVAILABLE`, with
the source's answer in `waitReason`. A source that is really low still refuses: its own writes come first.

**Cost.** The files that a snapshot keeps can now displace log that is kept for an archive.

**Test.** `CopyFaultSimulationTest.joinerSaysThatItsSourcesAreLowOnDiskSpace` and `logThatIsKeptForOthersCountsAsFreeSpace`.
