# An update of over 512 rows could lose every attempt beside row locks

**Found by** a developer (a model), by reading the fix of [a similar cycle](migration-starves-beside-row-locks.md), and reproduced in the simulated cluster.

**How it showed.** A block read an account, and updated 612 seats. In each attempt a buyer locked the last seat and wrote that account. The
block's fourth attempt got `40001` like the first three.

**Cause.** A retry locks only the first 512 written keys, so the fourth attempt locks whole tables. Without staged writes it locked only the tables in
which a read had changed. Its commit waited for the buyer's seat, and the buyer for the lock on the accounts. The cycle revoked that
implicit lock, and the buyer changed the account.

**Fix.** The fourth attempt locks every table that the lost attempts accessed, as that of a staged transaction does. A later `FOR UPDATE` then queues
behind it, and a `SKIP LOCKED` holder loses the cycle. Making the lock irrevocable was rejected, because an implicit lock must cause no `40P01`.

**Cost.** Such a fourth attempt also delays the writers of its other tables.

**Test.** `StarvationTest.unstagedUpdateBesideBuyersThatLockItsRowsCommitsAtItsFourthAttempt`.
