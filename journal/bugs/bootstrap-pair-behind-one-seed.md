# Two `--bootstrap` nodes that only their seed named created two clusters

**Found by** an independent tester (a model), who reviewed the fix for candidates that no list names.

**How it showed.** A and B had `--bootstrap --join S`, and S had `--join A,B`. Each of A and B created a cluster.

**Cause.** A seed's list admitted every candidate in it, but a candidate defers only to its own seeds.

**Fix.** A waiting process reports the candidates among its seeds in the order in which it has found them. A candidate that only a seed names
proceeds if every candidate before it is one of its own seeds. The order of the `--join` list would not do: the second node can start first.

**Cost.** If two seeds have found two such candidates in opposite orders, both wait, until one is restarted or loses `--bootstrap`.

**Test.** `StartPolicyTest.candidatesThatOnlyTheirSeedsNameCreateOneCluster`.
