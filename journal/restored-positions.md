# The first position of a restored cluster

## Problem

A consumer resumes with nothing but an LSN. A restored cluster counted from position 0 again, so it
[took its source's LSNs for its own](bugs/restored-cluster-accepts-old-lsn.md), and skipped 310 of 500 orders in the reproduction.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Continue at the backup's position, as PostgreSQL does | Right only if the consumer is exactly at the backup. One that is ahead skips as before, and one that is behind lacks the rest. |
| Mark the slot as lost when a start LSN is beyond the log | Misses a consumer that first connects after the log has passed its LSN. One wrong request would also destroy a slot. |
| Refuse an LSN that the slot has not sent | `pg_current_wal_lsn()` of a repeated copy is a valid start. |
| The backup's position plus a fixed gap | Two restores of one backup get the same LSNs. |
| An LSN offset in the membership view | Needs the version gate, so it would not cover a backup of 0.4.0. |
| **A position that the new cluster ID selects, from 2^43 to 2^44** | Needs no stored field and no clock. To every other component, and to 0.4.0, it is a log whose beginning is purged. |

The node moves the shards' cursors when it creates the cluster, and `restore` does not. The restored directory is therefore unchanged, and
either release can start it.

## Costs and limits

- Positions of a restored cluster have 13 or 14 digits. Its LSNs stay positive as signed numbers for at least 14 years at 40,000 txn/s,
  instead of 28. Another restore selects anew.
- An LSN of another *restored* cluster lies in this one's log with a probability of its length over 2^43: 0.04% after a day at 40,000 txn/s.
  That of a cluster that began at 0 never does in its first 7 years at that rate.
- Nothing records whether a cluster was restored. One that reaches its own such position from 0 would refuse a consumer that is still before it.
- `recover` keeps the positions. It marks every slot as lost, and [offsets the LSNs](bugs/new-slot-accepted-discarded-lsn.md) instead.
