# `pg_stat_statements` and `EXPLAIN ANALYZE`

An operator could see that a node was busy, but not which statement made it so, or which one lost its conflicts. The budget for the answer was 2% of a node's CPU.

| Question | Decision | Reason |
|---|---|---|
| One node or all? | The view sums all nodes, by a request to each | A client does not choose its node, so one node's rows are an arbitrary sample |
| Replicated counters? | No; they end with the process | They would put writes in the log for reads |
| What is one statement? | Its text with parameters for literals, as in the plan cache | It is computed once for a plan. Keeping the `1` of `GROUP BY 1` was tried and dropped, because such texts share a cache entry. |
| Which 1,000 does a node keep? | Those with the most time, halved at each eviction | By calls, a rare report is lost. Without decay, an old migration stays forever. |
| Sizes of tables and indexes | The engine's estimate of its files | It needs no scan, but is 0 until the first flush |
| Counters for each index | Not built | |

A call updates a few striped counters, and takes no lock. With the sale at 2,000 transactions/s on one node, the statistics were 32 of 8,122 CPU samples of async-profiler,
not counting the compiler's threads: 0.4% of the node, and 1% of its SQL threads. The machine was busy, so there is no comparison of throughput.

postgres_exporter 0.11 also reads views of the background writer, the archiver and recovery conflicts. Turnstile has none of those, so their counters are 0.
