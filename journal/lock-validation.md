# Every lock holder is validated, and table locks wait for row locks

## Problem

Safety should rest on the conflict check alone. But a holder that only read committed on its [lock epoch](lock-epochs.md), so every writer that
passed a lock gave it a wrong answer: a publication, a range deletion, a schema change and a fourth attempt. A matrix of three ways to lock, nine
writers and an evicted window (`LockValidationTest`) failed in 68 of its first 118 cases on 0.4.0.

## Validation

| Option | Verdict |
|---|---|
| Validate all reads of a read-only holder | It would fail for rows that it never locked, where it has always committed |
| End the holder's epoch when a writer passes | The sequencer sees neither the keys of a range deletion nor all staged keys, and safety would again depend on a list of writers |
| **Submit an ordinary commit whose reads are the locked keys and their relations** | Chosen. It needs nothing new from the sequencer, so it also works beside 0.4.0 |

After a refusal the origin compares only those keys on a newer snapshot, and submits again. That also covers a snapshot older than the window.
The origin now keeps each explicitly locked key. A read-only holder that outlives the window needs a second round trip.

Lock requests also name their relations, so a statement that meets a publication runs again instead of failing at its commit.

## Waits

The options were rejected by reasoning.

| Option | Verdict |
|---|---|
| A table lock's commit waits for row locks | A holder that writes waits for the table lock, so each attempt ends in a cycle that the table lock loses |
| It waits once, for the present holders | Later holders are passed, and get `40001` |
| It waits until there is no holder | It starves during a sale |
| **It waits for the present holders, and later ones queue behind it** | Chosen, as in PostgreSQL |

A key hash does not reveal its relation. The sequencer keeps each transaction's oldest explicit lock in each relation, which is released last,
and a table lock waits for that one. No commit of a client bypasses row locks any longer. An implicit row lock in a cycle with a table lock is
revoked, as before.

`NOWAIT` and `SKIP LOCKED` must not wait for the implicit table lock of a fourth attempt, and that attempt must not starve. They pass it, the
attempt waits for their rows, and only in a cycle do they lose their locks.

**What failed.** The first version could loop forever on the sequencer's thread, which `SerializabilityTest` showed. Reading gave two causes. Two
table locks handed a key to each other, each taking the other's wait for an explicit lock. And a table lock that lost a cycle always queued again,
so two holders that both wanted their table never reached `40P01`. It now queues again three times at most.

## Costs

- `CREATE INDEX` and `ADD FOREIGN KEY` in a block wait for `FOR UPDATE`, and delay it, which they do not in PostgreSQL. With a weaker lock, a block
  that goes on to change rows would lose to every later holder.
- `DROP` and `TRUNCATE` take one more round trip. A staged rewrite scans its new keys at its commit if any other lock exists, as a load does.
- A sequencer of 0.4.0 ignores the new fields, and an origin of 0.4.0 sends none. Holders on an upgraded origin then get `40001` instead of the wait
  or the newer row, and a table lock can lose to a later holder. Nothing waits for `finalize`.
