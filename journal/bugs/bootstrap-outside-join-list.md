# Two `--bootstrap` nodes with one `--join` list created two clusters

**Found by** an independent tester (a model).

**How it showed.** Five nodes shared a list of three, and only the other two had `--bootstrap`. Each created a cluster and sold seat 1, while
the listed nodes waited forever.

**Cause.** A candidate defers only to candidates among its seeds, and neither was a seed.

**Fix.** A candidate with `--join` creates a cluster only if its own list, or that of one of its seeds, names it. Each waiting process reports
the processes that it has found at its `--join` addresses. Any other candidate waits and says why; it joins once a seed has a cluster.

| Other option, by reasoning | Why not |
|---|---|
| Refuse `--bootstrap` unless the node's own list names it | Lists that name only the other nodes work, and the manual allows them. |
| The seeds choose one of the candidates that call them | No seed would join that cluster, so a later candidate would create a second one. |

**Cost.** A first start whose lists name the candidate only through a third node, as in a ring, now waits until a list is corrected.

**Test.** `StartPolicyTest.candidatesWithOneJoinListCreateAtMostOneCluster`. It had made every node a candidate, so a listed one always won.
