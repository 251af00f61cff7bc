package io.turnstile.transaction;

import io.turnstile.log.LogPosition;
import io.turnstile.storage.ReadView;
import java.time.Duration;

/** How recent a transaction's first snapshot must be. */
public sealed interface Freshness {
  /** At or after a read index obtained after the transaction began. */
  record Strict() implements Freshness {}

  /**
   * The newest local snapshot at or after {@code minimumPosition}, with the client's own commits.
   * The caller reveals no result, not even an error, before {@link Transaction#commit} has
   * validated the reads.
   */
  record Validated(LogPosition minimumPosition) implements Freshness {}

  /** At or after a read index obtained at most {@code maxStaleness} ago. */
  record Bounded(Duration maxStaleness) implements Freshness {}

  /**
   * Exactly {@code view}, for a transaction that neither writes nor locks. The manager takes
   * ownership of the view, also if it fails.
   */
  record Fixed(ReadView view) implements Freshness {}
}
