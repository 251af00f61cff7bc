# What a gate and a `recover` must ask before they act

## Problem

Two forks had one cause: a node acted without evidence that it could have reached.
[Old voters](bugs/old-voters-beside-replica.md) asked neither the replicas nor their own marks, and a
[recovery](bugs/simultaneous-recoveries-fork.md) asked the other survivors only minutes before it wrote. The random simulation had found
neither: it restores only a minority, and its operator runs one command at a time.

Only the chosen options were built. The others were rejected by reasoning.

## Old voters

| Option | Verdict |
|---|---|
| Three or more voters wait at their start for every member, as one or two do | One dead replica would stop healthy voters after a power loss. |
| Every poll includes every member | A silent replica would delay each restart of one voter, and each fence, by the RPC timeout of 2 s. |
| **A poll includes the replicas when it has found no leader, and no current voter in every majority** | Chosen. Only then can all holders of a commit be old. |
| Any mark beyond the polled log closes the gate | A mark shows a synced entry, not a committed one. One damaged disk would stop the cluster (`WITHOUT_MARK_MAJORITY`). |
| **Such marks close it if their voters and the silent ones are a majority** | Chosen. Exactly then can the entry be committed. Without the silent ones, the model loses a commit. |

A voter remembers the highest commit that a poll has found, until it restarts. Otherwise the gates would open at the moment at which an
operator restarts the replica. One or two voters still compare their marks at the start, because `node confirm-move` accepts the loss there.

**Cost.** After a restart of all voters, a replica that neither answers nor refuses connections delays the election by up to 2 s. Voters that
have all lost the end of their logs now wait for `recover`, where they had continued without those commits.

**Not covered.** A replica that is silent for the 2 s, while no mark has survived. A voter of release 0.4.0 ignores both kinds of evidence,
so a majority of those can still elect an old log.

## Concurrent recoveries

| Option | Verdict |
|---|---|
| A lock in the process that runs the command | Two endpoints bypass it. |
| Raise every survivor's term to the recovery's, as a ballot | A failed command would leave all survivors in a history that no log begins. |
| A lease at every survivor | It needs a clock, and a restart of the holder blocks the next command until it expires. |
| **The source publishes a claim in its answers, and then polls all members** | Chosen. Of two sources, at least one finds the other's claim or its new history. Claim and attempt end with the process. |

If both find a claim, the one with the later term fails, and the other polls again. The source must hear every node that answered the plan,
or it could miss its rival. The same poll finds a voter that has returned, and a commit that a survivor has learned, since the plan.

The node that runs the command claims too. That excludes two commands to upgraded nodes whose sources run 0.4.0, unless a request outlasts
its timeout of 60 s or its sender. The new fields have defaults that mean the old behavior, so nothing waits for `finalize`.

**Cost.** Two more polls, each up to 2 s beside a silent member. A member that starts or stops during the command makes it fail.

**Not covered.** Two sources that cannot reach each other. Each plan then names the other among the nodes that must be stopped.

## Wrong guesses

The first version of the generated test passed without the fix. It drew its delays from a log-uniform distribution with a minimum of 0,
which always gives 0, so the lagging replica had caught up before the first plan.
