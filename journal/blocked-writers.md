# Writers that wait for a faulty node or a long refresh

## A dead or frozen lock holder

After SIGKILL of a replica that was updating a hot row, the row stopped for the 5 s of the session timeout.

| Option | Verdict |
|---|---|
| End the session when its connection closes | Misses a frozen or vanished node. The kernel also took 0.36 s to close the sockets of a large process |
| A short session timeout for all | Every collector pause would drop locks that nobody wants, and cost a scan of the log |
| **Probe only a node for whose lock another node waits** | Chosen |

The sequencer then answers one of that node's held calls every 20 ms, which a live origin replaces. After 15 probes without a call it ends the session, so all of
that node's queued waiters leave too. Counting probes instead of time keeps a pause of the sequencer from ending every session. The worst wait is one
ordinary check of 125 ms and 300 ms of probes. The cost: a holder whose node pauses for 0.3 s while another waits gets `40001`.

## Hung workers

A refused commit holds its locks while a worker repeats its reads. If the disk hangs there, nothing waits for the apply, so the rule for a stalled apply never fired,
and a committing attempt cannot expire. A deadline for the attempt would starve a large transaction whose refresh is only long. The origin instead watches the
age of its oldest worker task, and after 5 s yields all locks, as it does for the apply. That needs short tasks:

## Long refreshes

Four transactions that had scanned 8 million rows occupied all four workers, and unrelated purchases waited 4 s. A second pool for large refreshes would
have no cancellation, and would not tell long from hung. A refresh now runs in slices of 16 reads or 256 KiB, each at the end of the queue.

## Advisory locks after an outage

No lease can be renewed without a majority, so after 35 s of outage the first waiter revoked the lease of a connected holder.

| Option | Verdict |
|---|---|
| The first waiter extends an expired lease once | `pg_try_advisory_lock` would fail on the lock of a node that died a day ago |
| **Revoke only from a node that has heard from a sequencer for 15 s without a gap of 5 s** | Chosen: three renewal intervals, and no stored state |
