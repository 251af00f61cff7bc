package io.turnstile.sql.parser;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.Privilege;
import io.turnstile.sql.access.RoleDefinition.Attribute;
import io.turnstile.sql.parser.AccessStatement.ChangeMemberships;
import io.turnstile.sql.parser.AccessStatement.PrivilegeChange;
import io.turnstile.sql.parser.AccessStatement.PrivilegeUse;
import io.turnstile.sql.parser.AccessStatement.RoleName;
import io.turnstile.sql.parser.AccessStatement.RoleOptions;
import io.turnstile.sql.parser.AccessStatement.TargetType;
import io.turnstile.sql.type.Strings;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the statements on roles, privileges and owners. */
final class AccessParser {
  private static final List<String> ROLE_KEYWORDS = List.of("role", "user", "group");

  private final TokenStream tokens;

  AccessParser(TokenStream tokens) {
    this.tokens = tokens;
  }

  /** Returns null, and reads nothing, if another kind of statement follows. */
  @Nullable AccessStatement tryParseStatement() {
    tokens.refuse("", "create user mapping for", "alter user mapping for", "drop user mapping for");
    for (String keyword : ROLE_KEYWORDS) {
      if (tokens.accept("create", keyword)) {
        return parseCreateRole(keyword.equals("user"));
      } else if (tokens.accept("alter", keyword)) {
        return parseAlterRole();
      } else if (tokens.accept("drop", keyword)) {
        boolean isIfExists = tokens.accept("if", "exists");
        return new AccessStatement.DropRoles(tokens.parseList(tokens::parseIdentifier), isIfExists);
      }
    }
    if (tokens.accept("alter", "default", "privileges")) {
      return parseDefaultPrivileges();
    } else if (tokens.accept("drop", "owned", "by")) {
      return new AccessStatement.DropOwned(parseRoleNames(), tokens.parseCascade());
    } else if (tokens.accept("reassign", "owned", "by")) {
      List<RoleName> owners = parseRoleNames();
      tokens.expect("to");
      return new AccessStatement.ReassignOwned(owners, parseRoleName(tokens));
    }
    return tokens.isAtAny("grant", "revoke") ? parseGrant(tokens.next().matches("grant")) : null;
  }

  static RoleName parseRoleName(TokenStream tokens) {
    if (tokens.accept("current_user") || tokens.accept("current_role")) {
      return new RoleName(RoleName.Kind.CURRENT_USER, "");
    } else if (tokens.accept("session_user")) {
      return new RoleName(RoleName.Kind.SESSION_USER, "");
    }
    String name = tokens.parseIdentifier();
    return name.equals("public")
        ? new RoleName(RoleName.Kind.PUBLIC, "")
        : new RoleName(RoleName.Kind.NAMED, name);
  }

  private List<RoleName> parseRoleNames() {
    return tokens.parseList(() -> parseRoleName(tokens));
  }

  private AccessStatement parseCreateRole(boolean isUser) {
    String name = tokens.parseIdentifier();
    List<RoleName> role = List.of(new RoleName(RoleName.Kind.NAMED, name));
    List<ChangeMemberships> memberships = new ArrayList<>();
    RoleOptions options =
        parseOptions(
            () -> {
              boolean isAdmin = tokens.accept("admin");
              if (isAdmin || tokens.accept("role") || tokens.accept("user")) {
                return memberships.add(
                    new ChangeMemberships(true, role, parseRoleNames(), isAdmin));
              }
              return (tokens.accept("in", "role") || tokens.accept("in", "group"))
                  && memberships.add(new ChangeMemberships(true, parseRoleNames(), role, false));
            });
    options.attributes().putIfAbsent(Attribute.INHERIT, true);
    options.attributes().putIfAbsent(Attribute.LOGIN, isUser);
    return new AccessStatement.CreateRole(name, options, memberships);
  }

  private AccessStatement parseAlterRole() {
    tokens.refuse("ALTER ROLE", "all");
    RoleName role = parseRoleName(tokens);
    if (role.kind() == RoleName.Kind.NAMED && tokens.accept("rename", "to")) {
      return new AccessStatement.RenameRole(role.name(), tokens.parseIdentifier());
    }
    tokens.refuse("ALTER GROUP", "add user", "drop user");
    tokens.refuse("ALTER ROLE", "in database");
    if (tokens.accept("reset")) {
      return new AccessStatement.ChangeRoleSetting(
          role, tokens.accept("all") ? null : SettingParser.parseName(tokens), Optional.empty());
    }
    if (!tokens.accept("set")) {
      return new AccessStatement.AlterRole(role, parseOptions(() -> false));
    }
    String name = Strings.toLowerCase(SettingParser.parseName(tokens));
    tokens.refuse("ALTER ROLE SET", "from current");
    if (!tokens.accept("=")) {
      tokens.expect("to");
    }
    return new AccessStatement.ChangeRoleSetting(
        role, name, SettingParser.parseValue(tokens, name));
  }

  /** {@code otherOptionParser} returns whether it has read an option. */
  private RoleOptions parseOptions(BooleanSupplier otherOptionParser) {
    tokens.accept("with");
    Map<Attribute, Boolean> attributes = new EnumMap<>(Attribute.class);
    String password = null;
    String validUntil = null;
    while (tokens.peek().kind() == Token.Kind.WORD) {
      if (tokens.accept("password") || tokens.accept("encrypted", "password")) {
        requireFirstOption(password == null);
        password = tokens.accept("null") ? "" : tokens.parseString();
      } else if (tokens.accept("valid", "until")) {
        requireFirstOption(validUntil == null);
        validUntil = tokens.parseString();
      } else if (tokens.accept("connection", "limit")) {
        if (tokens.parseSignedInteger() != -1) {
          throw SqlException.createUnsupported("a CONNECTION LIMIT other than -1");
        }
      } else if (!otherOptionParser.getAsBoolean()) {
        parseAttribute(attributes);
      }
    }
    return new RoleOptions(attributes, password, validUntil);
  }

  private void parseAttribute(Map<Attribute, Boolean> attributes) {
    for (Attribute attribute : Attribute.values()) {
      String keyword = Strings.toLowerCase(attribute.name());
      if (tokens.isAtAny(keyword, "no" + keyword)) {
        requireFirstOption(attributes.put(attribute, tokens.next().matches(keyword)) == null);
        return;
      }
    }
    throw tokens.createSyntaxError();
  }

  private void requireFirstOption(boolean isFirst) {
    if (!isFirst) {
      throw tokens.createSyntaxError("conflicting or redundant options");
    }
  }

  private AccessStatement parseGrant(boolean isGrant) {
    if (!isAtPrivileges()) {
      return parseMemberships(isGrant);
    }
    boolean isOptionRevoked = !isGrant && tokens.accept("grant", "option", "for");
    List<PrivilegeUse> privileges = parsePrivileges();
    boolean isAllInSchemas = tokens.accept("all");
    TargetType type = isAllInSchemas ? parsePluralType() : parseType();
    if (isAllInSchemas) {
      tokens.expect("in", "schema");
    }
    List<QualifiedName> names =
        tokens.parseList(
            () ->
                isAllInSchemas || type == TargetType.SCHEMA || type == TargetType.DATABASE
                    ? new QualifiedName(null, tokens.parseIdentifier())
                    : tokens.parseQualifiedName());
    return new AccessStatement.ChangePrivileges(
        finishChange(isGrant, privileges, isOptionRevoked), type, isAllInSchemas, names);
  }

  /** Only a list of privileges is followed by {@code ON}. */
  private boolean isAtPrivileges() {
    int distance = 0;
    while (Stream.of("on", "to", "from").noneMatch(tokens.peek(distance)::matches)
        && tokens.peek(distance).kind() != Token.Kind.END) {
      distance++;
    }
    return tokens.peek(distance).matches("on");
  }

  private AccessStatement parseMemberships(boolean isGrant) {
    boolean hasAdminOption = !isGrant && tokens.accept("admin", "option", "for");
    List<RoleName> roles = parseRoleNames();
    tokens.expect(isGrant ? "to" : "from");
    List<RoleName> members = parseRoleNames();
    hasAdminOption |= isGrant && tokens.accept("with", "admin", "option");
    tokens.refuse("a membership", "with");
    // The grantor of a membership has no effect, and is not stored.
    if (tokens.accept("granted", "by")) {
      parseRoleName(tokens);
    }
    if (!isGrant) {
      tokens.parseCascade();
    }
    return new ChangeMemberships(isGrant, roles, members, hasAdminOption);
  }

  /** Also reads the {@code ON} that follows. */
  private List<PrivilegeUse> parsePrivileges() {
    List<PrivilegeUse> privileges;
    if (tokens.accept("all")) {
      tokens.accept("privileges");
      privileges = List.of(new PrivilegeUse(null, tokens.parseOptionalNames()));
    } else {
      privileges = tokens.parseList(this::parsePrivilege);
    }
    tokens.expect("on");
    return privileges;
  }

  private PrivilegeUse parsePrivilege() {
    String name = tokens.parseLabel();
    return new PrivilegeUse(
        Privilege.findByName(name)
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.SYNTAX_ERROR, "unrecognized privilege type \"" + name + "\"")),
        tokens.parseOptionalNames());
  }

  private TargetType parseType() {
    // These words can also be the name of a table.
    boolean isName = Stream.of("to", "from", ",", ".").anyMatch(tokens.peek(1)::matches);
    if (!isName) {
      tokens.refuse(
          "a privilege on",
          "type",
          "domain",
          "function",
          "procedure",
          "routine",
          "language",
          "large object",
          "parameter",
          "tablespace",
          "foreign");
      for (TargetType type : TargetType.values()) {
        if (tokens.accept(Strings.toLowerCase(type.name()))) {
          return type;
        }
      }
    }
    return TargetType.TABLE;
  }

  private TargetType parsePluralType() {
    tokens.refuse("a privilege on", "types");
    if (tokens.isAtAny("functions", "procedures", "routines")) {
      tokens.next();
      return TargetType.FUNCTION;
    } else if (tokens.accept("sequences")) {
      return TargetType.SEQUENCE;
    }
    tokens.expect("tables");
    return TargetType.TABLE;
  }

  private PrivilegeChange finishChange(
      boolean isGrant, List<PrivilegeUse> privileges, boolean isOptionRevoked) {
    tokens.expect(isGrant ? "to" : "from");
    List<RoleName> grantees =
        tokens.parseList(
            () -> {
              tokens.accept("group");
              return parseRoleName(tokens);
            });
    boolean hasGrantOption = isGrant ? tokens.accept("with", "grant", "option") : isOptionRevoked;
    tokens.refuse("", "granted by");
    return new PrivilegeChange(
        isGrant, privileges, grantees, hasGrantOption, !isGrant && tokens.parseCascade());
  }

  private AccessStatement parseDefaultPrivileges() {
    List<RoleName> owners = List.of();
    List<String> schemaNames = List.of();
    while (!tokens.isAtAny("grant", "revoke")) {
      if (tokens.accept("for", "role") || tokens.accept("for", "user")) {
        requireFirstOption(owners.isEmpty());
        owners = parseRoleNames();
      } else {
        tokens.expect("in", "schema");
        requireFirstOption(schemaNames.isEmpty());
        schemaNames = tokens.parseList(tokens::parseIdentifier);
      }
    }
    boolean isGrant = tokens.next().matches("grant");
    boolean isOptionRevoked = !isGrant && tokens.accept("grant", "option", "for");
    List<PrivilegeUse> privileges = parsePrivileges();
    TargetType type = tokens.accept("schemas") ? TargetType.SCHEMA : parsePluralType();
    return new AccessStatement.ChangeDefaultPrivileges(
        finishChange(isGrant, privileges, isOptionRevoked), type, owners, schemaNames);
  }
}
