package io.turnstile.sql.subscription;

import java.util.Optional;
import java.util.UUID;

/**
 * The evidence of a source's history for transactions that were applied without a {@link
 * SourceCommit}, before cluster version 2. Declaration order is the format.
 *
 * @param messageId the content of a logical message that was committed on the source after them;
 *     empty if the source accepts none, and its slot has confirmed them instead
 * @param endLsn follows the commit of that message
 */
public record SourceMarker(Optional<UUID> messageId, long endLsn) {}
