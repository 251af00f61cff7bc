# The cutover's state machine

## Problem

0.4.0 inferred the phase of a cutover from a function's text, a subscription's existence and catalog reads, in two procedures. Testers (models)
showed two writable sides after one reset connection, and after a paused node. A failed follower kept the old side closed, and two commands
reported states that did not exist.

## Options

| Option | Result, by reasoning unless it has a number |
|---|---|
| Validate the reads of `pg_read_only_tables` | It repairs one race, but a late statement still has no precondition. |
| One row in Turnstile | PostgreSQL's transactions cannot compare it. Reopening PostgreSQL without Turnstile would be unconditional, and so unsafe after another command has decided. |
| **A row on each side, with the same three phases** | Chosen. Each change of access is a local compare-and-set, and the two directions are one procedure. |
| Reopen the old side on a timeout after the decision was sent | Two writers. The command waits instead. |

The version is a random UUID, not a counter, because PostgreSQL's row is removed after an abandonment. The follower decides with the version
that it had before the pause. Every command first gives both sides new versions, which invalidates whatever an earlier one has in transit.
Slots cannot be part of a transaction, so their functions are called in a query on the row's version.

## Wrong guesses

- PostgreSQL's row was first a table. A tester showed at the same time that the table of saved sequences stops subscribers of `FOR ALL TABLES`.
  Both are views now. The price: `cutover --back` of 0.4.0 fails, with Turnstile writable, after a cutover of 0.4.1, because it drops that table.
- The advisory lock seemed enough against late statements in PostgreSQL. But the session of a reset connection can keep it, so that the command
  could not abandon. It now ends its own earlier sessions.

## Migrations of 0.4.0

The first command infers the phases once, by the old rules, and stores them. Before it reads, it clears `stop_lsn`, with which an old decision in
transit conflicts. One state is ambiguous: both sides closed, and neither subscription running. The command then names both remedies instead
of guessing. A late abandonment that 0.4.0 has sent has no precondition, and nothing can fence it.

## Cost

The pause grows faster with the number of tables and sequences. These are single runs with 300 of each and no rows, side by side on three
overloaded cores, so only the ratios mean something.

| Build | Forward | Back |
|---|---|---|
| 0.4.0 | 10.4 s; 5.9 s | 10.8 s; 6.0 s |
| Each step replaces PostgreSQL's view, beside the first run of 0.4.0 | 18.8 s | 1.0 and 7.4 s |
| A step only reads it, beside the second | 11.0 s | 0.9 and 6.4 s |

PostgreSQL's steps took 10.3 s against 2.0 s in the first pair, and 4.9 s against about 1.5 s in the second. The rest of that is `ENABLE ALWAYS`, and the type that
saves a sequence. Turnstile keeps the schema `turnstile_migration` after a cutover.

## Check

A fault at each of the first 240 queries, which is more than either direction sends, passed once, with one of four times of delivery for each.
Without the comparison of the version, two of the four cases of `lateQueryThatOpensTurnstileHasNoEffect` fail.

**Tests.** `CutoverFaultTest`, `MigrationUpgradeTest`.
