# Operators' files, a stalled log reader, and readiness

## Deleting only the node's own files

A start deleted a backup in `DATA/backup`, where release 0.1.0 had kept checkpoints. Reading every call that deletes found six more:
anything in `snapshots` and `incoming`, `log/*.log` and `log/*.copy`, `shards/deleted-*`, all of `consensus` on a new node ID, and any
directory named `incomplete` under `backup --output`.

| Option | Verdict |
|---|---|
| Refuse a data directory with unknown entries | A stray file would keep a node down |
| A marker file in each created directory | Earlier releases wrote none, and a crash can precede it |
| Match the whole generated name, with its UUID or 20 digits | Chosen: `Disk.listDirectory(directory, namePattern)` |

Checkpoints that 0.1.0 left in `DATA/backup` now stay. Fixed names such as `DATA/warm-up` remain the node's.

## Configuration files

`data-dir=`, `data-dir="/x"` and `data-dir=/x # SSD` each named another directory. Removing quotes and comments looked friendlier, but a node
that already runs with such a line would then start on an empty directory, and with `--bootstrap` create a cluster. They are refused
instead. A byte order mark has no second meaning, and is ignored. A test found one more form: picocli turns an undefined `${NAME}` into `null`.

## Standard error

Logback's `AsyncAppender` with `neverBlock` keeps the event loops running. By itself it loses the line that explains a halt, and hides
drops, so `NonBlockingAppender` flushes for at most a second on a marked event, and counts. The JVM's own warnings still write directly.

## Readiness

| Option | Misses |
|---|---|
| A heartbeat task on each event loop | A blocked connection, and any thread that the list omits |
| The age of the session's last reply | A hung tail or apply |
| An empty commit | Nothing, but an idle cluster would write and sync forever |
| A read index through the session, and a wait for its apply (chosen) | An idle leader's fsync; the origin's worker pool |

The worker pool is left out on purpose: long refreshes by one client would otherwise take every node out of the load balancer.
A replica without a majority now turns unready about a second before it stops naming a sequencer. `MembershipTest` assumed the
reverse order, failed once, and now waits for both.
