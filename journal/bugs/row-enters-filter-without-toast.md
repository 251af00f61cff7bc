# A row that entered a row filter lost its large values

Found by an independent reviewer (a model), by reading. A subscription stored `NULL` for a TOASTed value, without an error. `migrate` uses
no row filter.

**Cause.** PostgreSQL sends an update that moves a row into a publication's filter as an insertion. It still marks the unchanged TOASTed
values as omitted, unless they are part of the replica identity. `ChangeApplier` expected that mark only in an update.

**Fix.** Such an insertion is applied as an update. The stream does not have the value, so a copied table stops with `55000` until the row is
inserted by hand or the transaction is skipped. A table that is being copied starts its ranges again, as after a change of a key.

Fetching the row from the source would need no operator, but would read a later state than the transaction's.

**Tests.** `SubscriberTest.stopsAtRowThatEntersTheFilterWithoutItsToastedValue` and
`copiesRowThatEntersTheFilterBehindTheCopyWithoutItsToastedValue`.
