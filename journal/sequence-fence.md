# Fencing a sequence that an open block has repositioned

## Problem

`setval` takes effect at commit, and until then other sessions use the old counter. On a new sequence, A ran `setval('s', 2)` and stored `nextval`, and B
stored three values: 1, 2, 3, 3 were committed. PostgreSQL at SERIALIZABLE gives 3, 4, 5, 6. An [earlier fix](bugs/setval-in-block-repeats-values.md) covered only
a `setval` beyond the session's own `nextval`.

## Options

1. **Commit `setval` on its own, as PostgreSQL does.** The node repeats statements and transactions, and a repeated `setval` would move the sequence back over
   values taken in between. The block would also conflict with itself on the catalog entry. Rejected.
2. **Fail the block after any reservation.** It misses the common case: B's node already has the block 1 to 32, and reserves nothing. And it fails a migration that
   jumps far ahead on a busy sequence, which PostgreSQL never does. Rejected.
3. **Make the other sessions wait.** A `SELECT nextval` never reaches the lock table. Rejected.
4. **Revoke and watch (chosen).** One internal commit revokes the blocks that reach into the new range, and asks the first reservation that does so to write a marker.
   The block has read that marker's absence. Values below the new range disturb nobody.

`nextval` must read the revocation, or a lagging node would miss it. With one key for each counter, a block that calls `nextval` and then `setval` would conflict with its
own revocation, so each node has its own key, and the caller's node revokes in memory.

`ALTER SEQUENCE ... RESTART` has the same fence; in PostgreSQL it makes `nextval` wait. A statement outside a block needs none, because its commit lies within the call.
`TRUNCATE ... RESTART IDENTITY` has none either: it deletes the rows that got the old values.

## Cost

One point read for each statement and sequence that calls `nextval`, one small write for each reservation, and one commit for such a `setval`.
An open transaction on another node that has used a revoked block gets `40001`, even if the `setval` is rolled back.

## Testing against PostgreSQL

332 interleavings of two sessions, on one node and on two, ran beside PostgreSQL 15 at SERIALIZABLE. One kind repeated values: the fence looked the committed sequence up by
name, so after a rename and a first `setval` in the same block it watched a counter that nobody else used. It now follows the ID.
