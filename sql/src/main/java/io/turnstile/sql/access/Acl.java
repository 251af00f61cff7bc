package io.turnstile.sql.access;

import io.turnstile.sql.catalog.InspectingReader;
import io.turnstile.sql.catalog.RecordStore;
import io.turnstile.sql.catalog.Schema;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.transaction.KeyReader;
import io.turnstile.transaction.Transaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The owner of an object, and the privileges on it and on its columns. Declaration order is the
 * format.
 *
 * @param grants including those of the owner, who can revoke them
 */
public record Acl(long objectId, Securable.Kind kind, String owner, List<Grant> grants) {
  private static final RecordStore<Acl> STORE = new RecordStore<>(2, Acl.class);

  /** Returns the ACL of a new object, without default privileges. */
  public static Acl createInitial(Securable.Kind kind, long objectId, String owner) {
    List<Grant> grants = new ArrayList<>();
    if (kind == Securable.Kind.DATABASE) {
      grants.addAll(
          Grant.listGrants(Grant.PUBLIC, owner, List.of(Privilege.TEMPORARY, Privilege.CONNECT)));
    } else if (kind == Securable.Kind.TYPE) {
      grants.addAll(Grant.listGrants(Grant.PUBLIC, owner, kind.listPrivileges()));
    }
    grants.addAll(Grant.listGrants(owner, owner, kind.listPrivileges()));
    return new Acl(objectId, kind, owner, grants);
  }

  /** Returns the ACL of an object that has no record, such as one of an earlier release. */
  private static Acl createImplicit(Securable.Kind kind, long objectId) {
    if (objectId != Schema.INITIAL.id()) {
      return createInitial(kind, objectId, Roles.INITIAL_SUPERUSER);
    }
    return createInitial(kind, objectId, Roles.DATABASE_OWNER)
        .addGrants(Grant.listGrants(Grant.PUBLIC, Roles.DATABASE_OWNER, List.of(Privilege.USAGE)));
  }

  public static Acl read(KeyReader reader, Securable object) {
    return STORE
        .findRecord(reader, STORE.encodeKey(object.id()))
        .orElseGet(() -> createImplicit(object.kind(), object.id()));
  }

  /** Returns the owner of {@code table}, without a conflict with later grants. */
  public static String readOwner(Transaction transaction, TableDefinition table) {
    return read(new InspectingReader(transaction), Securable.of(table)).owner();
  }

  /** Omits those that name no role but the built-in ones. */
  public static List<Acl> listStored(KeyReader reader) {
    return STORE.listRecords(reader);
  }

  public static void delete(Transaction transaction, long objectId) {
    byte[] key = STORE.encodeKey(objectId);
    if (transaction.get(key) != null) {
      transaction.delete(key);
    }
  }

  public void write(Transaction transaction) {
    if (equals(createImplicit(kind, objectId))) {
      delete(transaction, objectId);
    } else {
      STORE.putRecord(transaction, STORE.encodeKey(objectId), this);
    }
  }

  public Acl withGrants(List<Grant> newGrants) {
    return new Acl(objectId, kind, owner, newGrants);
  }

  public Acl addGrants(List<Grant> addedGrants) {
    return withGrants(Grant.mergeGrants(Stream.concat(grants.stream(), addedGrants.stream())));
  }

  public Acl removeGrants(Predicate<Grant> isRemoved) {
    return withGrants(grants.stream().filter(isRemoved.negate()).toList());
  }

  /** Also changes the owner, if that is {@code oldName}. */
  public Acl replaceRole(String oldName, String newName) {
    return new Acl(
        objectId,
        kind,
        owner.equals(oldName) ? newName : owner,
        Grant.mergeGrants(grants.stream().map(grant -> grant.replaceRole(oldName, newName))));
  }

  public boolean namesRole(String roleName) {
    return owner.equals(roleName) || grants.stream().anyMatch(grant -> grant.namesRole(roleName));
  }

  /**
   * Returns whether {@code roleName} itself, and no role of which it is a member, can grant that.
   */
  public boolean hasGrantOption(String roleName, Privilege privilege, int columnIndex) {
    return roleName.equals(owner)
        || grants.stream()
            .anyMatch(
                grant ->
                    grant.isGrantable()
                        && grant.grantee().equals(roleName)
                        && grant.covers(privilege, columnIndex));
  }

  /** Returns this ACL without the grants that no chain of grant options from the owner supports. */
  public Acl removeUnsupportedGrants() {
    Set<Grant> supported = new HashSet<>();
    for (boolean hasGrown = true; hasGrown; ) {
      Acl known = withGrants(List.copyOf(supported));
      hasGrown =
          supported.addAll(
              grants.stream()
                  .filter(
                      grant ->
                          known.hasGrantOption(
                              grant.grantor(), grant.privilege(), grant.columnIndex()))
                  .toList());
    }
    return removeGrants(grant -> !supported.contains(grant));
  }
}
