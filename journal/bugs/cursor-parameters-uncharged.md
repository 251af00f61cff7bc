# Cursors, portals and settings retained memory that no budget counted

Found by reading, during work on the connections' allowances.

**How it showed.** Each of these ended a node with `--memory 1GiB`: cursors with a parameter of 5 MiB, holdable cursors of transactions that had each written 1 MB, and 900 connections with 240 settings each.

**Cause.** An object was charged to what had created it, and outlived that.

| Retained | By | Fix |
|---|---|---|
| Parameter values | A cursor, or the result of `EXECUTE` | The result is charged for them. A portal is not charged twice. |
| The committed transaction, with its reads and writes | A holdable cursor | `HeldResult` keeps only the rows. |
| A closed or replaced statement | Its portals | It stays charged, once, until its last reference ends. |
| The same | The undo actions of a retry | They are charged. If that fails, the output is sent, and the node does not retry. |
| A plan that is too large for the cache | A finished portal | The portal drops its result. |
| An allowance each | Portals that a write had started, and a `SKIP LOCKED` cursor that was repeated | They are charged like other suspended portals. |
| Up to 256 settings | The session | They are charged beyond 16 KiB, at their largest size in the transaction. |
| Copies of literals | `PREPARE` | They are charged. |

**Cost.** Those uses can get `53200`. While memory is short, a Parse that replaces a large statement also closes that statement's finished unnamed portal.

**Tests.** `RetainedStateTest`, and `PortalTest.cursorIsChargedForItsParameters`.
