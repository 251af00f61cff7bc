package io.turnstile.sql.subscription;

import java.util.List;
import java.util.Optional;

/** A subscription statement as written. */
sealed interface SubscriptionCommand {
  String name();

  record Create(
      String name,
      Subscription.Connection connection,
      List<String> publicationNames,
      Optional<String> slotName,
      boolean shouldConnect,
      boolean shouldCreateSlot,
      boolean shouldCopyData,
      boolean isEnabled)
      implements SubscriptionCommand {}

  record Refresh(String name, boolean shouldCopyData) implements SubscriptionCommand {}

  record Drop(String name, boolean isIfExists) implements SubscriptionCommand {}

  /** A change of the definition alone, which can be part of a transaction block. */
  sealed interface Alter extends SubscriptionCommand {}

  record SetEnabled(String name, boolean isEnabled) implements Alter {}

  record SetConnection(String name, Subscription.Connection connection) implements Alter {}

  record RemoveSlot(String name) implements Alter {}

  record SetStopLsn(String name, long lsn) implements Alter {}

  record SetSkipLsn(String name, long lsn) implements Alter {}

  /** Has no effect; {@code pg_dump} writes it. */
  record ChangeOwner(String name) implements Alter {}
}
