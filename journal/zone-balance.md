# Keeping the voters spread over zones

## Problem

Nine nodes in three zones had the voters 1/2/2. One zone stopped for 30 s, and its vote moved: 0/3/2. It stayed so after the zone's return, with no warning, and the loss of
the zone with three then stopped all writes. A healthy voter yielded only to a node that had been a candidate for a day under one sequencer, and three voters never did.
The day exists because [a sale's replicas once took the majority](membership-liveness.md#choosing-voters).

## Which node may take a vote

All were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Replace no voter across zones | With two of five down, one more failure stops writes for the whole outage. |
| A shorter wait | Any wait that outlasts a sale is too long for zone-by-zone maintenance. |
| A node ID below that of the voter that it replaces | Needs no new state, but fails if the lost zone was started last. |
| An age relative to the cluster's | In a young cluster every replica qualifies within minutes. |
| The leader remembers former voters | The zone's loss often includes the leader. |
| **The view stores when a member first joined, and clears that when it votes** | Chosen. A former voter qualifies at once, any other node after a day, under any sequencer. A wiped machine inherits from the member that it displaces. |

The clock only chooses voters, so a wrong one costs no safety. A sale's replica can still replace a *failed* voter, and is the first of its zone to yield.

Three voters pass through four: a node of the missing zone is added, and then one of the doubled zone is removed. My first rule asked only that the result span three zones, and so
exchanged voters without end once it did. The planner's random test found that.

The warning is omitted if all nodes that may vote are in one zone, or every cluster without `--zone` would be degraded. With two zones it stays, because the risk does.

## The pause at the second loss

With the balance restored, the simulated loss of the next zone paused writes for 1.08 to 1.14 s, against 0.3 s for the first. An election needs a majority to give up on the leader, and that
majority now included the returned voter, whose timeout was the full second for 10 to 20 s.

| Cause | Fix |
|---|---|
| Any leader was new to a voter that had just started | The leader says whether its term is new. Otherwise a voter starts at 0.5 s. |
| That alone changed nothing. Appends that the links had held for 20 s still said "new" | The latest append decides. |
| A voter that was only cut off counted its outage as a gap of the leader | A gap of over 2 s restarts the measurement, since the leader would have stepped down. |

The last two were built together, and I inferred the second from the code. A leader that is really new, or the 30 minutes after a false election, still give a pause of about 1.1 s.

## Tests

`ZoneLossTest` loses each zone twice, with four and with nine nodes. Two fifths of the simulator's seeds without persistent faults have zones, lose them, and must end balanced.
`benchmarks/zone_loss.py` does the same with processes.
