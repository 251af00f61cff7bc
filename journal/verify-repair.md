# What a node does when `verify` finds it wrong

The vote that this entry describes has been [replaced by the log](verify-disputes.md), together with its tests.

## Problem

At `daa5eab` a node that differed kept answering from its wrong rows, and a restart cleared its alert. A copy would not have helped by itself: it resumed the
finished download in `incoming/`, whose files are hard links to the wrong ones.

## Who is right

| Rule | Verdict |
|---|---|
| The most common contents of each shard, as the report already showed | With two nodes it picks either. Three nodes that each differ in another shard would all stop. |
| A majority of the scanned nodes | Twenty joiners share one snapshot. After copying a wrong source they outvote the eleven right nodes, which would delete the only right data. |
| **A majority that matches in every shard, and includes half of the voters** | Chosen. Voters are rarely sources or recent joiners. |

[Witnesses](bugs/verify-deletes-correct-voter.md) later restricted this rule, and the coordinator now [stores its verdicts](bugs/verify-alerts.md).

Without such a majority nothing is deleted, the nodes keep serving, and the alert stays until a `verify` matches. That includes an only voter that differs from its replicas.

## Surviving a restart

A marker that lists the shards would need code at every start. Deleting them needs none: an absent shard is copied. The node answers the verdict only after that
deletion is durable, and the coordinator repeats it until then. If both fail in between, `verify` must be run again.

## Old files that cannot be read

An error of no known class counted as a lack of resources, so the copy retried the same old file forever. I had expected a better classification to suffice. It does not: with `EIO` the
file came back through its link in `incoming/`, trusted for its modification time. Now

- any error makes an old file unusable, at the price of fetching more after a passing `EMFILE`;
- an installed download loses its manifest, so it is never resumed;
- every second failed installation reads all files, and replaces the unreadable ones.

The second change exposed a race. A replica with a damaged shard and a purged tail now copied that shard at once, discarded it when the tail proved lost, and counted it as reused
(`FileReuseJoinTest` failed once). A copy now waits until an old log has continued.
