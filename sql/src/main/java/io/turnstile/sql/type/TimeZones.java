package io.turnstile.sql.type;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Resolves PostgreSQL's time zone names. */
public final class TimeZones {
  private static final Pattern POSIX_OFFSET =
      Pattern.compile("(?:[a-z]{3,}|<[^>]+>)?([+-]?)([0-9]{1,2})(?::([0-5][0-9]))?");

  /** The common abbreviations, after their UTC offsets, with PostgreSQL's default meanings. */
  private static final String ABBREVIATIONS =
      """
      -10:00 hst
      -09:00 akst
      -08:00 pst akdt
      -07:00 pdt mst
      -06:00 cst mdt
      -05:00 est cdt
      -04:00 edt ast
      -03:30 nst
      -03:00 adt brt
      -02:30 ndt
      +00:00 z zulu ut utc gmt wet
      +01:00 bst cet met wat
      +02:00 cest mest eet ist sast
      +03:00 eest eat idt
      +05:00 pkt
      +07:00 ict
      +08:00 awst hkt myt pht
      +09:00 jst kst
      +09:30 acst
      +10:00 aest
      +10:30 acdt
      +11:00 aedt
      +12:00 nzst
      +13:00 nzdt
      """;

  /** The rest of PostgreSQL's default abbreviations. */
  private static final Set<String> UNSUPPORTED_ABBREVIATIONS =
      Set.of(
          """
          acsst act acwst aesst aft almst almt amst amt anast anat arst art awsst azost azot azst
          azt bdst bdt bnt bort bot bra brst btt cadt cast cct cetdst chadt chast chut ckt clst
          clt cot cxt davt ddut easst east eetdst egst egt fet fjst fjt fkst fkt fnst fnt galt
          gamt gest get gft gilt gyt iot irkst irkt irt jayt kdt kgst kgt kost krast krat lhdt
          lhst ligt lint lkt magst magt mart mawt mesz metdst mez mht mmt mpt msd msk must mut mvt
          nft novst novt npt nut nzt omsst omst pet petst pett pgt pkst pmdt pmst pont pwt pyst
          pyt ret sadt sct sgt taht tft tjt tkt tmt tot trut tvt ulast ulat uyst uyt uzst uzt vet
          vlast vlat volt vut wadt wakt wast wdt wetdst wft wgst wgt xjt yakst yakt yapt yekst
          yekt
          """
              .strip()
              .split("\\s", -1));

  private static final Map<String, ZoneOffset> OFFSETS_BY_ABBREVIATION =
      ABBREVIATIONS
          .lines()
          .map(line -> List.of(line.split(" ", -1)))
          .flatMap(
              words ->
                  words.stream()
                      .skip(1)
                      .map(word -> Map.entry(word, ZoneOffset.of(words.getFirst()))))
          .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));

  /** Regions that need no rules. The JDK omits the last three. */
  private static final Map<String, ZoneOffset> FIXED_REGIONS =
      Map.of(
          "utc",
          ZoneOffset.UTC,
          "etc/utc",
          ZoneOffset.UTC,
          "gmt",
          ZoneOffset.UTC,
          "est",
          ZoneOffset.ofHours(-5),
          "mst",
          ZoneOffset.ofHours(-7),
          "hst",
          ZoneOffset.ofHours(-10));

  private TimeZones() {}

  /**
   * Finds a region in the database of {@code base}, or a POSIX offset such as {@code GMT-2}, whose
   * positive direction is west.
   */
  public static Optional<SqlTimeZone> findByName(String name, SqlTimeZone base) {
    String key = Strings.toLowerCase(name);
    return findOffset(key).map(base::withOffset).or(() -> base.findRegion(key));
  }

  /** Returns whether {@link #findByAbbreviationOrName} needs no rules for {@code name}. */
  public static boolean isFixedOffset(String name) {
    String key = Strings.toLowerCase(name);
    return OFFSETS_BY_ABBREVIATION.containsKey(key) || findOffset(key).isPresent();
  }

  private static Optional<ZoneOffset> findOffset(String key) {
    // Most names are regions, which the pattern would reject slowly.
    Matcher matcher = key.indexOf('/') < 0 ? POSIX_OFFSET.matcher(key) : null;
    if (matcher == null || !matcher.matches()) {
      return Optional.ofNullable(FIXED_REGIONS.get(key));
    }
    int minutes = matcher.group(3) == null ? 0 : Integer.parseInt(matcher.group(3));
    int seconds = Integer.parseInt(matcher.group(2)) * 3600 + minutes * 60;
    return seconds > ZoneOffset.MAX.getTotalSeconds()
        ? Optional.empty()
        : Optional.of(ZoneOffset.ofTotalSeconds("-".equals(matcher.group(1)) ? seconds : -seconds));
  }

  /** Finds the zone of a literal or {@code AT TIME ZONE}, where abbreviations take precedence. */
  public static Optional<SqlTimeZone> findByAbbreviationOrName(String name, SqlTimeZone base) {
    String key = Strings.toLowerCase(name);
    if (UNSUPPORTED_ABBREVIATIONS.contains(key)) {
      throw SqlException.createUnsupported("the time zone abbreviation \"" + name + "\"")
          .withHint("Use a region or a UTC offset.");
    }
    ZoneOffset offset = OFFSETS_BY_ABBREVIATION.get(key);
    return offset == null ? findByName(name, base) : Optional.of(base.withOffset(offset));
  }

  public static SqlException createUnrecognized(String name) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE, "time zone \"" + name + "\" not recognized");
  }
}
