package io.turnstile.sql.systemcatalog;

import io.turnstile.sql.catalog.Comment;
import io.turnstile.sql.catalog.EnumDefinition;
import io.turnstile.sql.catalog.Extension;
import io.turnstile.sql.catalog.OrderMarker;
import io.turnstile.sql.catalog.Schema;
import io.turnstile.sql.catalog.SchemaObject;
import io.turnstile.sql.catalog.SequenceDefinition;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** The comments, for {@code pg_description} and the functions that read it. */
final class Descriptions {
  private Descriptions() {}

  static void addRows(Map<ObjectAddress, String> texts, Rows rows) {
    texts.forEach(
        (address, text) ->
            rows.addRow()
                .set("objoid", address.oid())
                .set("classoid", address.classOid())
                .set("objsubid", address.attributeNumber())
                .set("description", text));
  }

  static Optional<String> findComment(SystemCatalog catalog, ObjectAddress address) {
    return Optional.ofNullable(
        (address.classOid() == SystemRelations.getOid("pg_namespace")
                    || address.classOid() == SystemRelations.getOid("pg_extension")
                ? getSchemaComments(catalog)
                : catalog.getCachedValue(
                    "comments " + address.oid(),
                    () ->
                        catalog
                            .findObjects(address.oid())
                            .map(objects -> collectComments(catalog, objects))
                            .orElse(Map.of())))
            .get(address));
  }

  /** Returns the comments of schemas and extensions. */
  static Map<ObjectAddress, String> getSchemaComments(SystemCatalog catalog) {
    return catalog.getCachedValue(
        "schema comments",
        () -> {
          Map<ObjectAddress, String> texts = new LinkedHashMap<>();
          for (Schema schema : catalog.listSchemas()) {
            schema
                .comment()
                .ifPresent(
                    text -> texts.put(ObjectAddress.of("pg_namespace", schema.getOid()), text));
          }
          for (Extension extension : ExtensionRows.listExtensions(catalog)) {
            extension
                .comment()
                .ifPresent(
                    text -> texts.put(ObjectAddress.of("pg_extension", extension.getOid()), text));
          }
          return texts;
        });
  }

  static Map<ObjectAddress, String> collectComments(SystemCatalog catalog, ObjectSet objects) {
    Map<ObjectAddress, String> texts = new LinkedHashMap<>();
    for (EnumDefinition definition : objects.getEnums()) {
      definition
          .comments()
          .forEach(
              comment ->
                  texts.put(ObjectAddress.of("pg_type", definition.getOid()), comment.text()));
    }
    for (SchemaObject owner : objects.listUserObjects(SchemaObject.class)) {
      owner
          .comments()
          .forEach(comment -> texts.put(getAddress(catalog, owner, comment), comment.text()));
    }
    for (SequenceDefinition sequence : objects.listUserObjects(SequenceDefinition.class)) {
      if (sequence.parameters().isOrdered()) {
        texts.compute(
            ObjectAddress.ofRelation(sequence.getOid()),
            (_, comment) -> OrderMarker.appendMarker(Optional.ofNullable(comment)));
      }
    }
    return texts;
  }

  private static ObjectAddress getAddress(
      SystemCatalog catalog, SchemaObject owner, Comment comment) {
    String name = comment.targetName();
    return switch (comment.target()) {
      case OBJECT -> ObjectAddress.ofRelation(owner.getOid());
      case COLUMN ->
          ObjectAddress.ofRelation(owner.getOid())
              .withAttribute(
                  catalog.findRelation(owner.getOid()).orElseThrow().findAttributeNumber(name));
      case INDEX ->
          ObjectAddress.ofRelation(
              catalog.findUserRelation(owner.fullName().withName(name)).orElseThrow().oid());
      case CONSTRAINT -> ObjectAddress.of("pg_constraint", catalog.getConstraintOid(owner, name));
    };
  }
}
