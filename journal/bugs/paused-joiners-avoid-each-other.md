# Joiners that had been paused avoided each other, and got no chunks

Found in 30 simulated joins of 30 to 64 nodes with random faults. With a pause of 6 s, most ended after 10 s, and three after 20 s.

**Cause.** A late chunk suspends its relay for twice the latency, and a joiner's own pause makes every chunk late. Three rules then had no way out.

| Rule | Effect | Now |
|---|---|---|
| The suspension covered the node as a source too | A former relay that had begun to serve sent nothing | It covers only relaying |
| A relay that a quarter of the group waits for or excludes gets no seeds | Joiners that all excluded each other got none. A firewall between six joiners had the same effect, for over two minutes | It gets them once no other joiner has asked for 500 ms |
| Excluded holders are never named | The last holder of a shard whose source was lost went unused | Without a source, exclusions end when no other holder remains |

The three runs now take 9 to 10 s.

**Not built.** Detecting the pause itself, by counting ticks as the tail does. The rules would still have had no way out after a real fault.

**Tests.** `ChunkTrackerTest.receiversThatAllExcludeEachOtherStillGetChunksFromTheSource`, `LostSourceTest.joinerThatWasPausedCopiesAtOnceFromItsFormerRelay`.
