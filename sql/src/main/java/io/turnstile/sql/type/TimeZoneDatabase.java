package io.turnstile.sql.type;

import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.MalformedDataException;
import java.nio.ByteBuffer;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneOffsetTransitionRule.TimeDefinition;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The rules of all regions in one release of the IANA database. Immutable. */
public final class TimeZoneDatabase {
  record Region(String name, ZoneRules rules) {}

  /** Regions that have the same rules; see {@link #encodeRules}. */
  public record StoredRegions(List<String> names, byte[] rules) {}

  /** The stored form. {@code version} is the IANA release, such as 2026a. */
  public record Stored(int formatVersion, String version, List<StoredRegions> regions) {}

  private static final int FORMAT_VERSION = 1;
  private static final List<TimeDefinition> TIME_DEFINITIONS =
      List.of(TimeDefinition.UTC, TimeDefinition.WALL, TimeDefinition.STANDARD);
  private static final Codec<Stored> CODEC = Codec.derive(Stored.class);

  private final String version;

  /** The keys of both maps are in lower case. A region is decoded at its first use. */
  private final Map<String, Supplier<Region>> loadersByName = new TreeMap<>();

  private final Map<String, Region> regionsByName = new ConcurrentHashMap<>();

  private TimeZoneDatabase(String version) {
    this.version = version;
  }

  /** Returns the rules of this process's JDK, from which a cluster takes its own. */
  public static TimeZoneDatabase readJdk() {
    var database = new TimeZoneDatabase(ZoneRulesProvider.getVersions("UTC").lastKey());
    ZoneId.getAvailableZoneIds()
        .forEach(name -> database.addRegion(name, () -> ZoneId.of(name).getRules()));
    return database;
  }

  public static TimeZoneDatabase decode(byte[] bytes) {
    Stored stored = CODEC.decode(bytes);
    if (stored.formatVersion != FORMAT_VERSION) {
      throw new MalformedDataException(
          "time zone formatVersion=" + stored.formatVersion + " is not " + FORMAT_VERSION);
    }
    var database = new TimeZoneDatabase(stored.version);
    for (StoredRegions regions : stored.regions) {
      regions.names.forEach(name -> database.addRegion(name, () -> decodeRules(regions.rules)));
    }
    return database;
  }

  private void addRegion(String name, Supplier<ZoneRules> rules) {
    loadersByName.put(Strings.toLowerCase(name), () -> new Region(name, rules.get()));
  }

  public String getVersion() {
    return version;
  }

  /** Returns {@code newer}, and the regions that it lacks: stored expressions can name them. */
  public TimeZoneDatabase updateFrom(TimeZoneDatabase newer) {
    var database = new TimeZoneDatabase(newer.version);
    database.loadersByName.putAll(loadersByName);
    database.loadersByName.putAll(newer.loadersByName);
    return database;
  }

  Optional<Region> findRegion(String lowerCaseName) {
    return Optional.ofNullable(
        regionsByName.computeIfAbsent(
            lowerCaseName, name -> loadersByName.getOrDefault(name, () -> null).get()));
  }

  /** Equal rules give equal bytes. */
  public byte[] encode() {
    Map<ByteBuffer, StoredRegions> regionsByRules = new LinkedHashMap<>();
    for (Supplier<Region> loader : loadersByName.values()) {
      Region region = loader.get();
      byte[] rules = encodeRules(region.rules);
      regionsByRules
          .computeIfAbsent(ByteBuffer.wrap(rules), _ -> new StoredRegions(new ArrayList<>(), rules))
          .names
          .add(region.name);
    }
    return CODEC.encode(new Stored(FORMAT_VERSION, version, List.copyOf(regionsByRules.values())));
  }

  private static byte[] encodeRules(ZoneRules rules) {
    var output = new BinaryWriter(1024);
    List<ZoneOffsetTransition> transitions = rules.getTransitions();
    writeNumbers(output, rules.getOffset(Instant.MIN).getTotalSeconds(), transitions.size());
    long previousSecond = 0;
    for (ZoneOffsetTransition transition : transitions) {
      writeNumbers(
          output,
          transition.toEpochSecond() - previousSecond,
          transition.getOffsetAfter().getTotalSeconds());
      previousSecond = transition.toEpochSecond();
    }
    for (ZoneOffsetTransitionRule rule : rules.getTransitionRules()) {
      writeNumbers(
          output,
          rule.getMonth().getValue(),
          rule.getDayOfMonthIndicator(),
          rule.getDayOfWeek() == null ? 0 : rule.getDayOfWeek().getValue(),
          rule.getLocalTime().toSecondOfDay(),
          rule.isMidnightEndOfDay() ? 1 : 0,
          TIME_DEFINITIONS.indexOf(rule.getTimeDefinition()),
          rule.getStandardOffset().getTotalSeconds(),
          rule.getOffsetBefore().getTotalSeconds(),
          rule.getOffsetAfter().getTotalSeconds());
    }
    return output.toByteArray();
  }

  private static ZoneRules decodeRules(byte[] bytes) {
    var input = new BinaryReader(bytes);
    ZoneOffset firstOffset = readOffset(input);
    ZoneOffset offset = firstOffset;
    List<ZoneOffsetTransition> transitions = new ArrayList<>();
    for (long second = 0, count = readInt(input); count > 0; count--) {
      second += ZigzagVarints.readSigned(input);
      transitions.add(
          ZoneOffsetTransition.of(
              LocalDateTime.ofEpochSecond(second, 0, offset), offset, readOffset(input)));
      offset = transitions.getLast().getOffsetAfter();
    }
    List<ZoneOffsetTransitionRule> rules = new ArrayList<>();
    while (input.getRemainingBytes() > 0) {
      Month month = Month.of(readInt(input));
      int dayOfMonth = readInt(input);
      int dayOfWeek = readInt(input);
      rules.add(
          ZoneOffsetTransitionRule.of(
              month,
              dayOfMonth,
              dayOfWeek == 0 ? null : DayOfWeek.of(dayOfWeek),
              LocalTime.ofSecondOfDay(readInt(input)),
              readInt(input) == 1,
              TIME_DEFINITIONS.get(readInt(input)),
              readOffset(input),
              readOffset(input),
              readOffset(input)));
    }
    return ZoneRules.of(firstOffset, firstOffset, List.of(), transitions, rules);
  }

  private static void writeNumbers(BinaryWriter output, long... numbers) {
    Arrays.stream(numbers).forEach(number -> ZigzagVarints.writeSigned(output, number));
  }

  private static int readInt(BinaryReader input) {
    return Math.toIntExact(ZigzagVarints.readSigned(input));
  }

  private static ZoneOffset readOffset(BinaryReader input) {
    return ZoneOffset.ofTotalSeconds(readInt(input));
  }
}
