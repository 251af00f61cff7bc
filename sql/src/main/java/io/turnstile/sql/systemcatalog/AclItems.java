package io.turnstile.sql.systemcatalog;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.Grant;
import io.turnstile.sql.access.Privilege;
import io.turnstile.sql.parser.Identifiers;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** PostgreSQL's text form of privileges: {@code grantee=letters/grantor}. */
final class AclItems {
  private static final String NAME = "(\"(?:[^\"]|\"\")*+\"|[^\"=/]*+)";
  private static final Pattern ITEM = Pattern.compile(NAME + "=([a-zA-Z*]*+)/" + NAME);

  private AclItems() {}

  static List<String> formatGrants(List<Grant> grants) {
    Map<List<String>, List<Grant>> grantsByRoles =
        grants.stream()
            .collect(
                Collectors.groupingBy(
                    grant -> List.of(grant.grantee(), grant.grantor()),
                    LinkedHashMap::new,
                    Collectors.toList()));
    return grantsByRoles.values().stream()
        .map(
            group ->
                formatItem(
                    group.getFirst().grantee(),
                    group.stream()
                        .sorted(Comparator.comparing(Grant::privilege))
                        .map(
                            grant -> grant.privilege().getCode() + (grant.isGrantable() ? "*" : ""))
                        .collect(Collectors.joining()),
                    group.getFirst().grantor()))
        .toList();
  }

  static String formatItem(String grantee, String letters, String grantor) {
    return quoteName(grantee) + "=" + letters + "/" + quoteName(grantor);
  }

  static List<Grant> parseItem(String text) {
    Matcher item = ITEM.matcher(text);
    if (!item.matches()) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION, "invalid ACL item \"" + text + "\"");
    }
    String letters = item.group(2);
    return Stream.of(Privilege.values())
        .filter(privilege -> letters.indexOf(privilege.getCode()) >= 0)
        .map(
            privilege ->
                new Grant(
                    unquoteName(item.group(1)),
                    unquoteName(item.group(3)),
                    privilege,
                    Grant.WHOLE_OBJECT,
                    letters.contains(privilege.getCode() + "*")))
        .toList();
  }

  private static String quoteName(String name) {
    return name.matches("\\w*") ? name : Identifiers.quote(name);
  }

  private static String unquoteName(String text) {
    return text.startsWith("\"")
        ? text.substring(1, text.length() - 1).replace("\"\"", "\"")
        : text;
  }
}
