package io.turnstile.sql.access;

import io.turnstile.sql.catalog.RecordStore;
import io.turnstile.transaction.KeyReader;
import io.turnstile.transaction.Transaction;
import java.util.List;
import java.util.Set;

/**
 * The privileges on the objects that {@code owner} creates. Declaration order is the format.
 *
 * @param schemaId {@link #ALL_SCHEMAS} if {@code grants} replace the initial ones; otherwise they
 *     are added in that schema
 * @param kind {@code TABLE} also stands for views
 */
public record DefaultAcl(String owner, long schemaId, Securable.Kind kind, List<Grant> grants) {
  public static final long ALL_SCHEMAS = -1;

  private static final RecordStore<DefaultAcl> STORE = new RecordStore<>(3, DefaultAcl.class);

  /** Returns the ACL of the new {@code object}, whose schema has {@code schemaId}. */
  public static Acl createAcl(KeyReader reader, Securable object, String owner, long schemaId) {
    Securable.Kind kind =
        object.kind() == Securable.Kind.VIEW ? Securable.Kind.TABLE : object.kind();
    return new Acl(object.id(), object.kind(), owner, read(reader, owner, ALL_SCHEMAS, kind).grants)
        .addGrants(read(reader, owner, schemaId, kind).grants);
  }

  public static DefaultAcl read(
      KeyReader reader, String owner, long schemaId, Securable.Kind kind) {
    var implicit = createImplicit(owner, schemaId, kind);
    return STORE.findRecord(reader, implicit.encodeKey()).orElse(implicit);
  }

  public static List<DefaultAcl> listStored(KeyReader reader) {
    return STORE.listRecords(reader);
  }

  private static DefaultAcl createImplicit(String owner, long schemaId, Securable.Kind kind) {
    return new DefaultAcl(
        owner,
        schemaId,
        kind,
        schemaId == ALL_SCHEMAS ? Acl.createInitial(kind, 0, owner).grants() : List.of());
  }

  public void write(Transaction transaction) {
    if (Set.copyOf(grants).equals(Set.copyOf(createImplicit(owner, schemaId, kind).grants))) {
      delete(transaction);
    } else {
      STORE.putRecord(transaction, encodeKey(), this);
    }
  }

  public void delete(Transaction transaction) {
    transaction.delete(encodeKey());
  }

  public DefaultAcl withGrants(List<Grant> newGrants) {
    return new DefaultAcl(owner, schemaId, kind, newGrants);
  }

  public boolean namesRole(String roleName) {
    return owner.equals(roleName) || grants.stream().anyMatch(grant -> grant.namesRole(roleName));
  }

  public DefaultAcl replaceRole(String oldName, String newName) {
    return new DefaultAcl(
        owner.equals(oldName) ? newName : owner,
        schemaId,
        kind,
        grants.stream().map(grant -> grant.replaceRole(oldName, newName)).toList());
  }

  private byte[] encodeKey() {
    return STORE.encodeKey(owner, schemaId, kind.ordinal());
  }
}
