# Slow readers of results that were kept for a retry ended a node

**Found by.** An independent tester (a model).

**How it showed.** 36 connections that sent `INSERT ...; SELECT * FROM orders` and read slowly exhausted a heap. The fix for [large
statements](large-statement-not-retried.md) extended that to read-only requests.

**Cause.** `RetryingExecutor` released its reservation when the retry became impossible, just before the write that blocked with up to 8 MiB.

**Fix.** The writer takes the reservation over, and releases it after the write. Output that no write has preceded is retained only while half of the budget is free.

**Cost.** Under memory pressure, a transaction with more than 32 KiB before its first write is not retried.

**Test.** `RetainedOutputTest`
