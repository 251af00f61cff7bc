package io.turnstile.sql.subscription;

import java.util.Optional;

/**
 * The last transaction that the source has sent before the {@link SourcePosition}. A source with
 * another history has no commit with this LSN and timestamp. Declaration order is the format.
 *
 * @param timestamp the commit time, which can be any value; empty if the source has sent none from
 *     {@code lsn} on
 */
public record SourceCommit(long lsn, Optional<Long> timestamp) {}
