package io.turnstile.sql;

import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Adds one zone whose rules can change, as an update of the JDK's time zone data changes them. */
public final class MutableZoneRulesProvider extends ZoneRulesProvider {
  static final String ZONE_ID = "Test/Mutable";

  private static volatile ZoneRules rules = ZoneOffset.UTC.getRules();

  static void setOffsetHours(int hours) {
    rules = ZoneOffset.ofHours(hours).getRules();
  }

  @Override
  protected Set<String> provideZoneIds() {
    return Set.of(ZONE_ID);
  }

  @Override
  protected ZoneRules provideRules(String zoneId, boolean forCaching) {
    return forCaching ? null : rules;
  }

  @Override
  protected NavigableMap<String, ZoneRules> provideVersions(String zoneId) {
    return new TreeMap<>(Map.of("test", rules));
  }
}
