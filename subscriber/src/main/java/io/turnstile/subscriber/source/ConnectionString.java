package io.turnstile.subscriber.source;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A connection string of libpq, as keywords or as a URI. Only known keywords reach pgjdbc, some of
 * whose properties load classes. No error repeats input, because a misplaced quote can turn a part
 * of the password into a keyword.
 */
public final class ConnectionString {
  private static final Pattern KEYWORD =
      Pattern.compile(
          "\\s*+(\\w++)\\s*+=\\s*+(?:'((?:[^'\\\\]++|\\\\.)*+)'|(?!')((?:[^\\s\\\\]++|\\\\.)*+))\\s*+",
          Pattern.DOTALL);
  private static final Pattern URI =
      Pattern.compile(
          "postgres(?:ql)?://(?:(?<user>[^:@/?]*)(?::(?<password>[^@/?]*))?@)?(?<hosts>[^@/?]*)"
              + "(?:/(?<dbname>[^@?]*))?(?:\\?(?<query>.*))?");
  private static final Pattern URI_HOST = Pattern.compile("(?:\\[(.*)]|([^:]*))(?::(.*))?");
  private static final Pattern HOST = Pattern.compile("[\\w.:-]+");
  private static final Pattern PORT = Pattern.compile("[1-9][0-9]{0,4}");
  private static final int MAX_PORT = 65_535;
  private static final String DEFAULT_PORT = "5432";
  private static final List<String> URL_KEYWORDS = List.of("host", "port", "dbname");
  private static final List<String> SECRET_KEYWORDS = List.of("password", "sslpassword");
  private static final Map<String, String> PROPERTIES_BY_KEYWORD =
      Map.ofEntries(
          Map.entry("user", "user"),
          Map.entry("password", "password"),
          Map.entry("sslmode", "sslmode"),
          Map.entry("sslrootcert", "sslrootcert"),
          Map.entry("sslcert", "sslcert"),
          Map.entry("sslkey", "sslkey"),
          Map.entry("sslpassword", "sslpassword"),
          Map.entry("channel_binding", "channelBinding"),
          Map.entry("connect_timeout", "connectTimeout"),
          Map.entry("application_name", "ApplicationName"),
          Map.entry("options", "options"));

  private final Map<String, String> values;
  private final String url;

  private ConnectionString(Map<String, String> values) {
    this.values = values;
    var keywords = new TreeSet<>(PROPERTIES_BY_KEYWORD.keySet());
    keywords.addAll(URL_KEYWORDS);
    if (!keywords.containsAll(values.keySet())) {
      throw createInvalid("it has another keyword than " + String.join(", ", keywords));
    }
    if (!values.containsKey("host") || !values.containsKey("user")) {
      throw createInvalid("host and user are required");
    }
    url =
        "jdbc:postgresql://"
            + formatAddresses(values.get("host"), values.getOrDefault("port", DEFAULT_PORT))
            + "/"
            + URLEncoder.encode(
                values.getOrDefault("dbname", values.get("user")), StandardCharsets.UTF_8);
  }

  public static ConnectionString parse(String text) {
    Map<String, String> values =
        text.startsWith("postgres://") || text.startsWith("postgresql://")
            ? parseUri(text)
            : parseKeywords(text);
    values.values().removeIf(String::isEmpty);
    return new ConnectionString(values);
  }

  private static Map<String, String> parseKeywords(String text) {
    Map<String, String> values = new LinkedHashMap<>();
    Matcher entry = KEYWORD.matcher(text);
    for (int offset = 0; offset < text.length(); offset = entry.end()) {
      if (!entry.region(offset, text.length()).lookingAt()) {
        throw createInvalid("expected keyword=value");
      }
      String value = entry.group(2) != null ? entry.group(2) : entry.group(3);
      values.put(entry.group(1), value.replaceAll("(?s)\\\\(.)", "$1"));
    }
    return values;
  }

  private static Map<String, String> parseUri(String text) {
    Matcher uri = URI.matcher(text);
    if (!uri.matches()) {
      throw createInvalid(
          "expected postgresql://USER:PASSWORD@HOST:PORT/DATABASE, percent-encoded");
    }
    Map<String, String> values = new LinkedHashMap<>();
    List<String> hosts = new ArrayList<>();
    List<String> ports = new ArrayList<>();
    for (String address : uri.group("hosts").split(",", -1)) {
      Matcher parts = URI_HOST.matcher(address);
      if (parts.matches()) {
        hosts.add(parts.group(1) != null ? parts.group(1) : parts.group(2));
        ports.add(parts.group(3) != null ? parts.group(3) : DEFAULT_PORT);
      }
    }
    values.put("host", String.join(",", hosts));
    values.put("port", String.join(",", ports));
    for (String keyword : List.of("dbname", "user", "password")) {
      if (uri.group(keyword) != null) {
        values.put(keyword, decodePercents(uri.group(keyword)));
      }
    }
    if (uri.group("query") != null) {
      for (String parameter : uri.group("query").split("&", -1)) {
        String[] parts = parameter.split("=", 2);
        values.put(parts[0], parts.length == 2 ? decodePercents(parts[1]) : "");
      }
    }
    return values;
  }

  private static String decodePercents(String text) {
    try {
      return URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8);
    } catch (IllegalArgumentException _) {
      throw createInvalid("it has an incomplete percent-encoding");
    }
  }

  private static String formatAddresses(String hostList, String portList) {
    String[] hosts = hostList.split(",", -1);
    String[] ports = portList.split(",", -1);
    if (ports.length != 1 && ports.length != hosts.length) {
      throw createInvalid("it needs one port, or one for each host");
    }
    List<String> addresses = new ArrayList<>();
    for (int i = 0; i < hosts.length; i++) {
      String port = ports[ports.length == 1 ? 0 : i];
      if (!HOST.matcher(hosts[i]).matches()) {
        throw createInvalid("host is no name or IP address");
      }
      if (!PORT.matcher(port).matches() || Integer.parseInt(port) > MAX_PORT) {
        throw createInvalid("port is not between 1 and " + MAX_PORT);
      }
      addresses.add((hosts[i].contains(":") ? "[" + hosts[i] + "]" : hosts[i]) + ":" + port);
    }
    return String.join(",", addresses);
  }

  private static SqlException createInvalid(String reason) {
    return new SqlException(SqlState.SYNTAX_ERROR, "invalid connection string: " + reason);
  }

  /** Returns this string with {@code value} for {@code keyword}, unless it has one. */
  public ConnectionString withDefault(String keyword, String value) {
    Map<String, String> newValues = new LinkedHashMap<>(values);
    newValues.putIfAbsent(keyword, value);
    return new ConnectionString(newValues);
  }

  /** Returns the password, or an empty string. */
  public String getPassword() {
    return values.getOrDefault("password", "");
  }

  /** Returns the URL of pgjdbc, which has no credentials. */
  String getUrl() {
    return url;
  }

  void addProperties(Properties properties) {
    values.forEach(
        (keyword, value) -> {
          String name = PROPERTIES_BY_KEYWORD.get(keyword);
          if (name != null) {
            properties.setProperty(name, value);
          }
        });
  }

  public String formatWithSecrets() {
    return formatKeywords(_ -> true);
  }

  /** Returns the keywords without the passwords. */
  @Override
  public String toString() {
    return formatKeywords(keyword -> !SECRET_KEYWORDS.contains(keyword));
  }

  private String formatKeywords(Predicate<String> isIncluded) {
    return values.entrySet().stream()
        .filter(entry -> isIncluded.test(entry.getKey()))
        .map(entry -> entry.getKey() + "=" + quoteValue(entry.getValue()))
        .collect(Collectors.joining(" "));
  }

  private static String quoteValue(String value) {
    return value.matches("[\\w.,:/-]+") ? value : "'" + value.replaceAll("['\\\\]", "\\\\$0") + "'";
  }
}
