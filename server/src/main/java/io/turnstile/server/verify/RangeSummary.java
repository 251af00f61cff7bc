package io.turnstile.server.verify;

/** The stored entries of a key range in one shard: counts, and a hash chained over them. */
record RangeSummary(long entryCount, long logicalBytes, long hash) {}
