package io.turnstile.sql.type;

import java.time.DayOfWeek;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Gives {@code java.time} the time zone database of ThreeTen-Backport, so that the keys of an index
 * do not depend on a node's JDK. The IDs have a prefix, because the JDK has registered the names.
 */
final class PinnedZoneRulesProvider extends ZoneRulesProvider {
  static final Set<String> REGION_NAMES =
      org.threeten.bp.zone.ZoneRulesProvider.getAvailableZoneIds();

  private static final String ID_PREFIX = "Turnstile/";

  static {
    registerProvider(new PinnedZoneRulesProvider());
  }

  private PinnedZoneRulesProvider() {}

  /** Returns the zone of an element of {@link #REGION_NAMES}. */
  static ZoneId getZone(String regionName) {
    return ZoneId.of(ID_PREFIX + regionName);
  }

  @Override
  protected Set<String> provideZoneIds() {
    return REGION_NAMES.stream().map(name -> ID_PREFIX + name).collect(Collectors.toSet());
  }

  @Override
  protected ZoneRules provideRules(String zoneId, boolean forCaching) {
    var rules =
        org.threeten.bp.zone.ZoneRulesProvider.getRules(
            zoneId.substring(ID_PREFIX.length()), false);
    ZoneOffset firstOffset = convertOffset(rules.getOffset(org.threeten.bp.Instant.MIN));
    // No function distinguishes standard time, so its transitions are omitted.
    return ZoneRules.of(
        firstOffset,
        firstOffset,
        List.of(),
        rules.getTransitions().stream().map(PinnedZoneRulesProvider::convertTransition).toList(),
        rules.getTransitionRules().stream().map(PinnedZoneRulesProvider::convertRule).toList());
  }

  @Override
  protected NavigableMap<String, ZoneRules> provideVersions(String zoneId) {
    return new TreeMap<>(Map.of("pinned", provideRules(zoneId, false)));
  }

  private static ZoneOffset convertOffset(org.threeten.bp.ZoneOffset offset) {
    return ZoneOffset.ofTotalSeconds(offset.getTotalSeconds());
  }

  private static ZoneOffsetTransition convertTransition(
      org.threeten.bp.zone.ZoneOffsetTransition transition) {
    ZoneOffset offsetBefore = convertOffset(transition.getOffsetBefore());
    return ZoneOffsetTransition.of(
        LocalDateTime.ofEpochSecond(transition.toEpochSecond(), 0, offsetBefore),
        offsetBefore,
        convertOffset(transition.getOffsetAfter()));
  }

  private static ZoneOffsetTransitionRule convertRule(
      org.threeten.bp.zone.ZoneOffsetTransitionRule rule) {
    return ZoneOffsetTransitionRule.of(
        Month.of(rule.getMonth().getValue()),
        rule.getDayOfMonthIndicator(),
        rule.getDayOfWeek() == null ? null : DayOfWeek.of(rule.getDayOfWeek().getValue()),
        LocalTime.ofSecondOfDay(rule.getLocalTime().toSecondOfDay()),
        rule.isMidnightEndOfDay(),
        ZoneOffsetTransitionRule.TimeDefinition.valueOf(rule.getTimeDefinition().name()),
        convertOffset(rule.getStandardOffset()),
        convertOffset(rule.getOffsetBefore()),
        convertOffset(rule.getOffsetAfter()));
  }
}
