package io.turnstile.sql.executor;

import java.util.List;

/**
 * The columns by which another database identifies an old row.
 *
 * @param isFull whether they are those of {@code REPLICA IDENTITY FULL}, and not of a unique index
 */
public record ReplicaIdentity(List<String> columnNames, boolean isFull) {}
