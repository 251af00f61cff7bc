package io.turnstile.sql.ddl;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.AccessControl;
import io.turnstile.sql.access.Acl;
import io.turnstile.sql.access.DefaultAcl;
import io.turnstile.sql.access.Grant;
import io.turnstile.sql.access.Principal;
import io.turnstile.sql.access.Privilege;
import io.turnstile.sql.access.PrivilegeChecker;
import io.turnstile.sql.access.Requirement;
import io.turnstile.sql.access.Securable;
import io.turnstile.sql.catalog.CatalogEntry;
import io.turnstile.sql.catalog.Schemas;
import io.turnstile.sql.catalog.SequenceDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.ViewDefinition;
import io.turnstile.sql.parser.AccessStatement;
import io.turnstile.sql.parser.AccessStatement.PrivilegeChange;
import io.turnstile.sql.parser.AccessStatement.RoleName;
import io.turnstile.sql.parser.AccessStatement.TargetType;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.systemcatalog.SystemRelations;
import io.turnstile.sql.type.Strings;
import io.turnstile.transaction.Transaction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code GRANT} and {@code REVOKE} of privileges, and {@code ALTER DEFAULT PRIVILEGES}. */
final class PrivilegeChanges {
  /** An object, with the names of its columns by their indexes. A hidden column's is empty. */
  private record Target(Securable object, List<String> columnNames) {}

  /** A privilege on a column, or on {@link Grant#WHOLE_OBJECT}. */
  private record Right(Privilege privilege, int columnIndex) {}

  private final SchemaEditor editor;
  private final Transaction transaction;
  private final PrivilegeChecker checker;
  private final RoleChanges roles;

  PrivilegeChanges(SchemaEditor editor) {
    this.editor = editor;
    transaction = editor.getTransaction();
    checker = editor.getChecker();
    roles = new RoleChanges(editor);
  }

  void changePrivileges(AccessStatement.ChangePrivileges statement) {
    List<Target> targets =
        statement.names().stream()
            .distinct()
            .flatMap(
                name ->
                    statement.isAllInSchemas()
                        ? listTargets(statement.type(), name.name())
                        : Stream.of(getTarget(statement.type(), name)))
            .toList();
    List<String> grantees = resolveGrantees(statement.change());
    requireApplicable(statement.change(), statement.type());
    targets.forEach(target -> changeTarget(target, statement.change(), grantees));
  }

  private Stream<Target> listTargets(TargetType type, String schemaName) {
    requireUserSchema(schemaName);
    checker.require(
        Requirement.of(Securable.of(Schemas.getSchema(transaction, schemaName)), Privilege.USAGE));
    return editor.getCatalog().listMemberNames(schemaName).stream()
        .flatMap(name -> Stream.ofNullable(editor.getCatalog().findEntry(name)))
        .filter(
            entry ->
                switch (entry) {
                  case TableDefinition _, ViewDefinition _ -> type == TargetType.TABLE;
                  case SequenceDefinition _ -> type == TargetType.SEQUENCE;
                  default -> false;
                })
        .map(PrivilegeChanges::createTarget);
  }

  private Target getTarget(TargetType type, QualifiedName name) {
    return switch (type) {
      case TABLE -> {
        if (SystemRelations.resolveRelation(name) != null) {
          throw SqlException.createUnsupported("a change of the privileges on a system relation");
        }
        yield createTarget(editor.getNames().getRelation(name));
      }
      case SEQUENCE -> createTarget(editor.getNames().getSequence(name));
      case SCHEMA -> {
        requireUserSchema(name.name());
        yield new Target(Securable.of(Schemas.getSchema(transaction, name.name())), List.of());
      }
      case DATABASE -> {
        if (!name.name().equals(Securable.DATABASE.name())) {
          throw new SqlException(
              SqlState.INVALID_CATALOG_NAME, "database \"" + name + "\" does not exist");
        }
        yield new Target(Securable.DATABASE, List.of());
      }
      case FUNCTION -> throw new IllegalArgumentException("the parser refuses a function's name");
    };
  }

  private static void requireUserSchema(String name) {
    if (QualifiedName.isSystemSchema(name)) {
      throw SqlException.createUnsupported("a change of the privileges in schema \"" + name + "\"");
    }
  }

  private static Target createTarget(CatalogEntry entry) {
    return switch (entry) {
      case TableDefinition table ->
          new Target(
              Securable.of(table),
              table.columns().stream()
                  .map(column -> column.isVisible() ? column.name() : "")
                  .toList());
      case ViewDefinition view -> new Target(Securable.of(view), view.getColumnNames());
      case SequenceDefinition sequence -> new Target(Securable.of(sequence), List.of());
      default ->
          throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE, "\"" + entry.name() + "\" is an index");
    };
  }

  private List<String> resolveGrantees(PrivilegeChange change) {
    List<String> grantees =
        change.grantees().stream()
            .map(
                role ->
                    role.kind() == RoleName.Kind.PUBLIC ? Grant.PUBLIC : roles.referenceRole(role))
            .distinct()
            .toList();
    if (change.isGrant() && change.hasGrantOption() && grantees.contains(Grant.PUBLIC)) {
      throw new SqlException(
          SqlState.INVALID_GRANT_OPERATION, "grant options can only be granted to roles");
    }
    return grantees;
  }

  private static void requireApplicable(PrivilegeChange change, TargetType type) {
    for (AccessStatement.PrivilegeUse use : change.privileges()) {
      Privilege privilege = use.privilege();
      boolean hasColumns = !use.columnNames().isEmpty();
      // ON TABLE can also name a sequence.
      boolean isApplicable =
          hasColumns
              ? type == TargetType.TABLE
                  && (privilege == null || Privilege.OF_COLUMNS.contains(privilege))
              : privilege == null
                  || (type == TargetType.FUNCTION
                      ? privilege == Privilege.EXECUTE
                      : toKind(type).listPrivileges().contains(privilege))
                  || (type == TargetType.TABLE && privilege == Privilege.USAGE);
      if (!isApplicable) {
        throw createInvalidPrivilege(
            privilege, hasColumns ? "column" : Strings.toLowerCase(type.name()));
      }
    }
  }

  private static SqlException createInvalidPrivilege(
      @Nullable Privilege privilege, String typeName) {
    return new SqlException(
        SqlState.INVALID_GRANT_OPERATION,
        "invalid privilege type " + (privilege == null ? "ALL" : privilege) + " for " + typeName);
  }

  private static Securable.Kind toKind(TargetType type) {
    return Securable.Kind.valueOf(type.name());
  }

  private static List<Right> listRights(Target target, PrivilegeChange change) {
    Securable.Kind kind = target.object.kind();
    Set<Right> rights = new LinkedHashSet<>();
    for (AccessStatement.PrivilegeUse use : change.privileges()) {
      List<Integer> columnIndexes =
          use.columnNames().stream().map(name -> getColumnIndex(target, name)).toList();
      Set<Privilege> applicable =
          columnIndexes.isEmpty() ? kind.listPrivileges() : Privilege.OF_COLUMNS;
      // As in PostgreSQL, a sequence ignores the privileges of tables.
      if (use.privilege() != null
          && !applicable.contains(use.privilege())
          && kind != Securable.Kind.SEQUENCE) {
        throw createInvalidPrivilege(use.privilege(), kind.getKeyword());
      }
      for (Privilege privilege : applicable) {
        if (use.privilege() == null || use.privilege() == privilege) {
          (columnIndexes.isEmpty() ? Requirement.WHOLE_OBJECT : columnIndexes)
              .forEach(index -> rights.add(new Right(privilege, index)));
        }
      }
    }
    return List.copyOf(rights);
  }

  private static int getColumnIndex(Target target, String name) {
    int index = target.columnNames.indexOf(name);
    if (index < 0) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" of relation \"%s\" does not exist".formatted(name, target.object.name()));
    }
    return index;
  }

  private void changeTarget(Target target, PrivilegeChange change, List<String> grantees) {
    editor.getContext().checkCancellation();
    Acl acl = Acl.read(transaction, target.object);
    List<Right> requested = listRights(target, change);
    String grantor = chooseGrantor(acl, requested);
    List<Right> rights = listGrantable(acl, grantor, requested);
    if (rights.isEmpty()
        && acl.kind().listPrivileges().stream()
            .noneMatch(
                privilege -> checker.getPrincipal().hasPrivilege(acl, privilege, List.of()))) {
      throw Requirement.of(target.object).createViolation();
    }
    if (rights.isEmpty()
        || (rights.size() < requested.size()
            && change.privileges().getFirst().privilege() != null)) {
      editor
          .getContext()
          .sendWarning(
              change.isGrant() ? SqlState.PRIVILEGE_NOT_GRANTED : SqlState.PRIVILEGE_NOT_REVOKED,
              "%s privileges %s for \"%s\""
                  .formatted(
                      rights.isEmpty() ? "no" : "not all",
                      change.isGrant() ? "were granted" : "could be revoked",
                      target.object.name()));
    }
    Acl changed = acl.withGrants(applyChange(acl.grants(), change, grantees, grantor, rights));
    Acl supported = changed.removeUnsupportedGrants();
    if (!supported.equals(changed) && !change.isCascade()) {
      throw new SqlException(SqlState.DEPENDENT_OBJECTS_STILL_EXIST, "dependent privileges exist")
          .withHint("Use CASCADE to revoke them too.");
    }
    if (!supported.equals(acl)) {
      supported.write(transaction);
      if (!change.isGrant()) {
        AccessControl.recordRevocation(transaction);
      }
    }
  }

  /** Returns the one of the user's roles that can grant most of {@code rights}. */
  private String chooseGrantor(Acl acl, List<Right> rights) {
    Principal user = checker.getPrincipal();
    return user.hasPrivilegesOf(acl.owner())
        ? acl.owner()
        : Collections.max(
            user.roleNames(),
            Comparator.comparingInt(name -> listGrantable(acl, name, rights).size()));
  }

  private static List<Right> listGrantable(Acl acl, String grantor, List<Right> rights) {
    return rights.stream()
        .filter(right -> acl.hasGrantOption(grantor, right.privilege, right.columnIndex))
        .toList();
  }

  private static List<Grant> applyChange(
      List<Grant> grants,
      PrivilegeChange change,
      List<String> grantees,
      String grantor,
      List<Right> rights) {
    if (change.isGrant()) {
      return Grant.mergeGrants(
          Stream.concat(
              grants.stream(),
              grantees.stream()
                  .flatMap(
                      grantee ->
                          rights.stream()
                              .map(
                                  right ->
                                      new Grant(
                                          grantee,
                                          grantor,
                                          right.privilege,
                                          right.columnIndex,
                                          change.hasGrantOption())))));
    }
    List<Grant> remaining = new ArrayList<>();
    for (Grant grant : grants) {
      // A revocation from a table is also one from each of its columns.
      boolean isRevoked =
          grantees.contains(grant.grantee())
              && grant.grantor().equals(grantor)
              && (rights.contains(new Right(grant.privilege(), grant.columnIndex()))
                  || rights.contains(new Right(grant.privilege(), Grant.WHOLE_OBJECT)));
      if (!isRevoked || change.hasGrantOption()) {
        remaining.add(isRevoked ? grant.withOption(false) : grant);
      }
    }
    return remaining;
  }

  void changeDefaultPrivileges(AccessStatement.ChangeDefaultPrivileges statement) {
    PrivilegeChange change = statement.change();
    if (change.privileges().stream().anyMatch(use -> !use.columnNames().isEmpty())) {
      throw new SqlException(
          SqlState.INVALID_GRANT_OPERATION, "default privileges cannot be set for columns");
    }
    if (statement.type() == TargetType.SCHEMA && !statement.schemaNames().isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_GRANT_OPERATION,
          "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS");
    }
    requireApplicable(change, statement.type());
    List<String> grantees = resolveGrantees(change);
    List<String> owners =
        statement.owners().isEmpty()
            ? List.of(roles.getCreatorName())
            : statement.owners().stream().map(roles::referenceRole).distinct().toList();
    owners.forEach(checker::requireMember);
    List<Long> schemaIds =
        statement.schemaNames().isEmpty()
            ? List.of(DefaultAcl.ALL_SCHEMAS)
            : statement.schemaNames().stream()
                .map(name -> Schemas.getSchema(transaction, name).id())
                .distinct()
                .toList();
    if (statement.type() == TargetType.FUNCTION) {
      return;
    }
    Securable.Kind kind = toKind(statement.type());
    List<Right> rights = listRights(new Target(new Securable(kind, 0, ""), List.of()), change);
    for (String owner : owners) {
      for (long schemaId : schemaIds) {
        editor.getContext().checkCancellation();
        DefaultAcl acl = DefaultAcl.read(transaction, owner, schemaId, kind);
        acl.withGrants(applyChange(acl.grants(), change, grantees, owner, rights))
            .write(transaction);
      }
    }
  }
}
