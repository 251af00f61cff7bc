package io.turnstile.sql.type;

import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A region or a fixed offset. Unlike a {@code ZoneId}, it has the cluster's rules, not the JDK's.
 *
 * @param regionName empty for an offset
 * @param database the rules of the other regions, which are read only if one is named
 */
public record SqlTimeZone(
    Optional<String> regionName, ZoneRules rules, Supplier<TimeZoneDatabase> database) {
  /** For values that depend on no zone. A region in their text is only checked for existence. */
  public static final SqlTimeZone UTC =
      new SqlTimeZone(Optional.empty(), ZoneOffset.UTC.getRules(), () -> Jdk.DATABASE);

  /** Initialized at its first use. */
  private static final class Jdk {
    private static final TimeZoneDatabase DATABASE = TimeZoneDatabase.readJdk();
  }

  public SqlTimeZone withOffset(ZoneOffset offset) {
    return new SqlTimeZone(Optional.empty(), offset.getRules(), database);
  }

  public SqlTimeZone withDatabase(Supplier<TimeZoneDatabase> newDatabase) {
    return new SqlTimeZone(regionName, rules, newDatabase);
  }

  Optional<SqlTimeZone> findRegion(String name) {
    return database
        .get()
        .findRegion(name)
        .map(region -> new SqlTimeZone(Optional.of(region.name()), region.rules(), database));
  }
}
