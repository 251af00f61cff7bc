# After an outage, other nodes deleted a live origin's stages

Found by an independent tester (a model).

**How it showed.** Each node had an open block that had inserted 10 MB into a table of its own. Two of three voters were paused for 70 s. Two of the three commits then got `40001`.

**Cause.** `StageService.isAbandoned` counted the time in which nobody could commit a heartbeat, so the first node to commit took over the others' stages.

**Fix.** A node counts only the time for which it has had a sequencer, as it does for advisory leases.

**Second fix.** The first version restarted that time at each outage. With a pause of the sequencer for 7 s in every 19 s, a killed origin's stage still gave an overlapping load `40001` after two minutes.
A node now sums its connected time since the stage's last heartbeat, and the same load commits. Found by reading, and shown with real processes.

**Cost.** After an outage, a dead origin's stages stay for up to another minute. A load that waits for them still takes them over after 20 s.

**Test.** `StageTakeoverTest`. Its first version cut the links but kept the model's leader running, whose takeover was then legitimate.
