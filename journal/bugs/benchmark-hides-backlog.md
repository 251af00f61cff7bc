# The join benchmarks passed runs in which a node fell behind

**Found by** an independent tester (a model), who compared the backlogs of passing runs with their controls.

**How it showed.** With links of 400 Mbit/s, one node's backlog reached 13.8 s and the run refused nothing, because the joins ended first. At
2 TB a copy lasts 45 minutes, so a deficit of little over 1% reaches the timeout.

**Cause.** The verdict had only the refused writes, and 95% of the offered rate summed over all nodes.

**Fix.** Each generator's backlog growth is compared with that of the control. It uses the shortest backlog of the first and the last quarter,
because a fitted slope would take one late pause for a deficit. Joins under 20 s are reported and not judged. Refused writes are split into
expired arrivals and server errors.

**Not covered.** `bench join` has one schedule for all nodes, so a slow node's share moves to the others. Only `bench cluster` judges each node.

**Tests.** `BacklogGrowthTest`, `LoadGeneratorTest.separatesExpiredArrivalsFromServerErrors`.
