package io.turnstile.sql.access;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.RoleDefinition.Attribute;
import io.turnstile.sql.catalog.ObjectIds;
import io.turnstile.sql.catalog.RecordStore;
import io.turnstile.transaction.KeyReader;
import io.turnstile.transaction.Transaction;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The roles that one snapshot has: the stored ones, the built-in ones, and the users of this node's
 * users file. While a user is in that file, the file alone decides what it may do.
 */
public final class Roles {
  /** Owns what the administrators of the users file create, and what earlier releases have. */
  public static final String INITIAL_SUPERUSER = "turnstile";

  public static final long INITIAL_SUPERUSER_OID = 10;
  public static final String DATABASE_OWNER = "pg_database_owner";
  public static final String READ_ALL_DATA = "pg_read_all_data";
  public static final String WRITE_ALL_DATA = "pg_write_all_data";
  public static final String READ_ALL_STATS = "pg_read_all_stats";

  private static final RecordStore<RoleDefinition> STORE =
      new RecordStore<>(1, RoleDefinition.class);

  private static final Map<String, RoleDefinition> BUILT_IN_ROLES =
      Stream.of(
              RoleDefinition.create(INITIAL_SUPERUSER, INITIAL_SUPERUSER_OID, Attribute.values()),
              RoleDefinition.create(DATABASE_OWNER, 6171, Attribute.INHERIT),
              RoleDefinition.create(READ_ALL_DATA, 6181, Attribute.INHERIT),
              RoleDefinition.create(WRITE_ALL_DATA, 6182, Attribute.INHERIT),
              RoleDefinition.create(READ_ALL_STATS, 3375, Attribute.INHERIT),
              RoleDefinition.create("pg_monitor", 3373, Attribute.INHERIT)
                  .withMembershipsIn(READ_ALL_STATS))
          .collect(Collectors.toUnmodifiableMap(RoleDefinition::name, role -> role));

  private final KeyReader reader;
  private final Map<String, FileRole> fileUsers;

  public Roles(KeyReader reader, Map<String, FileRole> fileUsers) {
    this.reader = reader;
    this.fileUsers = fileUsers;
  }

  public Roles withReader(KeyReader newReader) {
    return new Roles(newReader, fileUsers);
  }

  public static boolean isBuiltIn(String name) {
    return BUILT_IN_ROLES.containsKey(name);
  }

  public static Optional<RoleDefinition> findStoredRole(KeyReader reader, String name) {
    return STORE.findRecord(reader, STORE.encodeKey(name));
  }

  public static List<RoleDefinition> listStoredRoles(KeyReader reader) {
    return STORE.listRecords(reader);
  }

  public static void putRole(Transaction transaction, RoleDefinition role) {
    STORE.putRecord(transaction, STORE.encodeKey(role.name()), role);
  }

  public static void deleteRole(Transaction transaction, String name) {
    transaction.delete(STORE.encodeKey(name));
  }

  public static SqlException createUndefined(String name) {
    return new SqlException(SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist");
  }

  /** Returns the role that has the meaning of a line in the users file. */
  public static RoleDefinition translateFileUser(String name, long oid, FileRole fileRole) {
    var user = RoleDefinition.create(name, oid, Attribute.INHERIT, Attribute.LOGIN);
    return switch (fileRole) {
      case ADMIN -> RoleDefinition.create(name, oid, Attribute.values());
      case READ_WRITE -> user.withMembershipsIn(READ_ALL_DATA, WRITE_ALL_DATA);
      case READ_ONLY -> user.withMembershipsIn(READ_ALL_DATA);
      case REPLICATION ->
          RoleDefinition.create(
                  name, oid, Attribute.INHERIT, Attribute.LOGIN, Attribute.REPLICATION)
              .withMembershipsIn(READ_ALL_DATA);
    };
  }

  public boolean isFileUser(String name) {
    return fileUsers.containsKey(name);
  }

  /** Returns the role as it will be without the users file. */
  public Optional<RoleDefinition> findDefinition(String name) {
    return findStoredRole(reader, name)
        .or(() -> Optional.ofNullable(BUILT_IN_ROLES.get(name)))
        .or(
            () ->
                isFileUser(name)
                    ? Optional.of(
                        RoleDefinition.create(
                            name, ObjectIds.hashPartKey("role " + name), Attribute.INHERIT))
                    : Optional.empty());
  }

  /** Returns the role as it applies now. */
  public Optional<RoleDefinition> findRole(String name) {
    FileRole fileRole = fileUsers.get(name);
    return findDefinition(name)
        .map(role -> fileRole == null ? role : translateFileUser(name, role.oid(), fileRole));
  }

  public RoleDefinition getRole(String name) {
    return findRole(name).orElseThrow(() -> createUndefined(name));
  }

  public List<RoleDefinition> listRoles() {
    Set<String> names = new TreeSet<>(BUILT_IN_ROLES.keySet());
    names.addAll(fileUsers.keySet());
    listStoredRoles(reader).forEach(role -> names.add(role.name()));
    return names.stream().map(this::getRole).toList();
  }

  /** Returns {@code role} and those whose privileges it has without {@code SET ROLE}. */
  public SequencedSet<String> listInheritedRoles(RoleDefinition role) {
    return collectRoles(role, member -> member.hasAttribute(Attribute.INHERIT));
  }

  /** Returns {@code role} and those of which it is a direct or an indirect member. */
  public SequencedSet<String> listAssumableRoles(RoleDefinition role) {
    return collectRoles(role, _ -> true);
  }

  /** Returns whether {@code member} can grant {@code roleName} without {@code CREATEROLE}. */
  public boolean hasAdminOption(RoleDefinition member, String roleName) {
    return listAssumableRoles(member).stream()
        .flatMap(name -> findDefinition(name).stream())
        .anyMatch(
            role -> role.memberships().contains(new RoleDefinition.Membership(roleName, true)));
  }

  private SequencedSet<String> collectRoles(
      RoleDefinition role, Predicate<RoleDefinition> shouldFollow) {
    SequencedSet<String> names = new LinkedHashSet<>(List.of(role.name()));
    Queue<RoleDefinition> members = new ArrayDeque<>(List.of(role));
    for (RoleDefinition member = members.poll(); member != null; member = members.poll()) {
      for (RoleDefinition.Membership membership :
          shouldFollow.test(member) ? member.memberships() : List.<RoleDefinition.Membership>of()) {
        if (names.add(membership.roleName())) {
          // The members of a role do not depend on the files, which can differ between nodes.
          findDefinition(membership.roleName()).ifPresent(members::add);
        }
      }
    }
    return names;
  }
}
