package io.turnstile.sql.ddl;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.AccessControl;
import io.turnstile.sql.access.Acl;
import io.turnstile.sql.access.DefaultAcl;
import io.turnstile.sql.access.Principal;
import io.turnstile.sql.access.Privilege;
import io.turnstile.sql.access.PrivilegeChecker;
import io.turnstile.sql.access.Requirement;
import io.turnstile.sql.access.Roles;
import io.turnstile.sql.access.Securable;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.CatalogEntry;
import io.turnstile.sql.catalog.Schema;
import io.turnstile.sql.catalog.SchemaObject;
import io.turnstile.sql.catalog.Schemas;
import io.turnstile.sql.catalog.SequenceDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.parser.AccessStatement;
import io.turnstile.sql.parser.AccessStatement.RoleName;
import io.turnstile.sql.parser.SchemaStatement;
import io.turnstile.sql.parser.SchemaStatement.ObjectType;
import io.turnstile.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives objects their owners, and changes or drops what a role owns. */
final class OwnerChanges {
  private static final int MAX_DESCRIBED_DEPENDENT_COUNT = 100;

  private final SchemaEditor editor;
  private final Catalog catalog;
  private final Transaction transaction;
  private final PrivilegeChecker checker;
  private final RoleChanges roles;

  OwnerChanges(SchemaEditor editor) {
    this.editor = editor;
    catalog = editor.getCatalog();
    transaction = editor.getTransaction();
    checker = editor.getChecker();
    roles = new RoleChanges(editor);
  }

  /** Gives a new object to its creator. */
  void addObject(SchemaObject object) {
    addObject(object, roles.getCreatorName());
  }

  void addObject(SchemaObject object, String owner) {
    DefaultAcl.createAcl(
            transaction, Securable.of(object), owner, editor.getSchema(object.fullName()).id())
        .write(transaction);
  }

  void addSchema(Schema schema, @Nullable RoleName writtenOwner) {
    String owner =
        writtenOwner == null ? roles.getCreatorName() : roles.referenceRole(writtenOwner);
    checker.requireMember(owner);
    DefaultAcl.createAcl(transaction, Securable.of(schema), owner, schema.id()).write(transaction);
  }

  void deleteSchema(Schema schema) {
    Acl.delete(transaction, schema.id());
    DefaultAcl.listStored(transaction).stream()
        .filter(acl -> acl.schemaId() == schema.id())
        .forEach(acl -> acl.delete(transaction));
  }

  String getOwner(SchemaObject object) {
    return Acl.read(transaction, Securable.of(object)).owner();
  }

  void changeOwner(SchemaStatement.ChangeOwner change) {
    CatalogEntry entry =
        editor.findAlteredObject(change.objectType(), change.name(), change.isIfExists());
    String owner = entry == null ? null : resolveNewOwner(change.owner());
    if (entry == null || owner == null) {
      return;
    }
    if (!(entry instanceof SchemaObject object)) {
      editor
          .getContext()
          .sendWarning(
              SqlState.WRONG_OBJECT_TYPE, "cannot change owner of index \"" + entry.name() + "\"");
      return;
    }
    if (getOwner(object).equals(owner)) {
      return;
    }
    if (object instanceof SequenceDefinition sequence && sequence.ownerTableName().isPresent()) {
      throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "cannot change owner of sequence \"" + entry.name() + "\"")
          .withDetail("It is linked to table \"" + sequence.ownerTableName().get() + "\".");
    }
    authorizeTransfer(object, owner);
    setOwner(Securable.of(object), owner);
    if (object instanceof TableDefinition table) {
      table.columns().stream()
          .flatMap(column -> column.ownedSequenceNames().stream())
          .forEach(name -> setOwner(Securable.of(catalog.getSequence(name)), owner));
    }
  }

  void changeSchemaOwner(Schema schema, RoleName writtenOwner) {
    String owner = resolveNewOwner(writtenOwner);
    if (owner != null) {
      checker.requireMember(owner);
      setOwner(Securable.of(schema), owner);
    }
  }

  /**
   * Returns null to skip an unknown role, so that a user of the users file can restore any dump.
   */
  private @Nullable String resolveNewOwner(RoleName role) {
    String name = roles.resolveName(role);
    if (editor.getContext().getIdentity().findFileRole() != null && !roles.exists(name)) {
      editor.sendNotice("role \"" + name + "\" does not exist, so the owner is unchanged");
      return null;
    }
    return roles.referenceRole(role);
  }

  private void authorizeTransfer(SchemaObject object, String owner) {
    checker.requireMember(owner);
    var schema = Securable.of(editor.getSchema(object.fullName()));
    if (!checker.getPrincipal().isSuperuser()
        && !checker
            .getPrincipal(owner)
            .hasPrivilege(
                Acl.read(transaction, schema), Privilege.CREATE, Requirement.WHOLE_OBJECT)) {
      throw Requirement.of(schema, Privilege.CREATE).createViolation();
    }
  }

  private void setOwner(Securable object, String owner) {
    setOwner(Acl.read(transaction, object), owner);
  }

  private void setOwner(Acl acl, String owner) {
    if (!acl.owner().equals(owner)) {
      acl.replaceRole(acl.owner(), owner).write(transaction);
      AccessControl.recordRevocation(transaction);
    }
  }

  void reassignOwned(AccessStatement.ReassignOwned reassign) {
    List<String> owners = resolveOwners(reassign.owners());
    String newOwner = roles.referenceRole(reassign.newOwner());
    requirePrivilegesOf(newOwner);
    for (Acl acl : Acl.listStored(transaction)) {
      if (owners.contains(acl.owner())) {
        findObject(acl).ifPresent(object -> authorizeTransfer(object, newOwner));
        setOwner(acl, newOwner);
      }
    }
  }

  void dropOwned(AccessStatement.DropOwned drop) {
    List<String> owners = resolveOwners(drop.owners());
    for (DefaultAcl acl : DefaultAcl.listStored(transaction)) {
      if (owners.contains(acl.owner())) {
        acl.delete(transaction);
      } else if (owners.stream().anyMatch(acl::namesRole)) {
        acl.withGrants(
                acl.grants().stream().filter(grant -> !owners.contains(grant.grantee())).toList())
            .write(transaction);
      }
    }
    List<Acl> owned = new ArrayList<>();
    for (Acl acl : Acl.listStored(transaction)) {
      if (owners.contains(acl.owner())) {
        owned.add(acl);
      } else if (owners.stream().anyMatch(acl::namesRole)) {
        revokeGrants(acl, owners);
      }
    }
    AccessControl.recordRevocation(transaction);
    for (ObjectType type : NamespaceChanges.MEMBER_TYPES) {
      SchemaChanges.dropEntries(
          editor,
          type,
          owned.stream()
              .flatMap(acl -> findObject(acl).stream())
              .map(CatalogEntry.class::cast)
              .filter(entry -> SchemaEditor.getObjectType(entry) == type)
              .toList(),
          drop.isCascade());
    }
    new NamespaceChanges(editor)
        .executeStatement(
            new SchemaStatement.DropSchemas(
                owned.stream().flatMap(acl -> findSchema(acl).stream()).map(Schema::name).toList(),
                false,
                drop.isCascade()));
  }

  /** Like {@code REVOKE}, removes only the grants that the user could have made. */
  private void revokeGrants(Acl acl, List<String> grantees) {
    Principal user = checker.getPrincipal();
    Acl remaining =
        acl.removeGrants(
                grant ->
                    grantees.contains(grant.grantee())
                        && (user.hasPrivilegesOf(acl.owner())
                            || user.hasPrivilegesOf(grant.grantor())))
            .removeUnsupportedGrants();
    remaining.write(transaction);
    if (remaining.grants().stream().anyMatch(grant -> grantees.contains(grant.grantee()))) {
      editor
          .getContext()
          .sendWarning(
              SqlState.PRIVILEGE_NOT_REVOKED,
              "not all privileges could be revoked on an object of role \"" + acl.owner() + "\"");
    }
  }

  private List<String> resolveOwners(List<RoleName> writtenOwners) {
    List<String> owners =
        writtenOwners.stream()
            .map(role -> roles.getDefinition(roles.resolveName(role)).name())
            .toList();
    for (String owner : owners) {
      requirePrivilegesOf(owner);
      if (Roles.isBuiltIn(owner)) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "the objects of role " + owner + " are required by the database system");
      }
    }
    return owners;
  }

  private void requirePrivilegesOf(String roleName) {
    if (!checker.getPrincipal().hasPrivilegesOf(roleName)) {
      throw PrivilegeChecker.createDenial(
          "permission denied: the privileges of role \"" + roleName + "\" are required");
    }
  }

  /** Describes what keeps {@code roleName} from being dropped. */
  List<String> describeDependents(String roleName) {
    return Stream.concat(
            Acl.listStored(transaction).stream()
                .filter(acl -> acl.namesRole(roleName))
                .map(
                    acl ->
                        (acl.owner().equals(roleName) ? "owner of " : "privileges for ")
                            + describeObject(acl)),
            DefaultAcl.listStored(transaction).stream()
                .filter(acl -> acl.namesRole(roleName))
                .map(
                    acl ->
                        "default privileges on the new "
                            + acl.kind().getKeyword()
                            + "s of role "
                            + acl.owner()))
        .limit(MAX_DESCRIBED_DEPENDENT_COUNT)
        .toList();
  }

  private String describeObject(Acl acl) {
    return acl.kind().getKeyword()
        + " "
        + findObject(acl)
            .map(object -> object.fullName().toString())
            .or(() -> findSchema(acl).map(Schema::name))
            .orElse(Securable.DATABASE.name());
  }

  private Optional<SchemaObject> findObject(Acl acl) {
    return catalog.findOwnerOfOid(SchemaObject.toOid(acl.objectId())).map(SchemaObject.class::cast);
  }

  private Optional<Schema> findSchema(Acl acl) {
    return acl.kind() != Securable.Kind.SCHEMA
        ? Optional.empty()
        : Schemas.listSchemas(transaction).stream()
            .filter(schema -> schema.id() == acl.objectId())
            .findAny();
  }
}
