package io.turnstile.sql.catalog;

import io.turnstile.sql.type.EnumType;
import java.util.List;

/** An enum type. It shares the namespace of the relations. */
public record EnumDefinition(
    ObjectName fullName, long id, List<EnumType.Label> labels, List<Comment> comments)
    implements CatalogEntry, SchemaObject {
  public EnumType toEnumType() {
    return new EnumType(Math.toIntExact(getOid()), fullName, labels);
  }

  @Override
  public EnumDefinition withComments(List<Comment> newComments) {
    return new EnumDefinition(fullName, id, labels, newComments);
  }
}
