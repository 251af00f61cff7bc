# Catalog queries on a large schema exhausted the heap

Found by an independent tester (a model). With 3,000 tables, 100 connections that each looked up one type in `pg_type` ended a
node with `--memory 2GiB`.

**Cause.** `Catalog.scanEntries` decoded the whole schema before `SystemCatalog` charged for any of it. Schema changes and the
naming of a conflict used the same scan, and were never charged.

**Fix.** The scan reserves for the stored entries as it reads them, and its list decodes one entry at a time. `SystemCatalog`
charges each entry and each row of a system table as it adds them.

**Cost.** A scan for one kind of entry decodes twice. Each catalog query still builds the whole schema, so many concurrent ones on
thousands of tables get `53200`.

**Test.** `MemoryAccountingTest.reservesForTheCatalogWhileItIsScanned`.
