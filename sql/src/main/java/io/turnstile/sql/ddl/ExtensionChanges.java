package io.turnstile.sql.ddl;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Extension;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.parser.SchemaStatement;
import io.turnstile.transaction.Transaction;
import java.util.Map;
import java.util.Optional;

/** Records the extensions that a schema asks for. */
record ExtensionChanges(SchemaEditor editor) {
  /** What is built in of the extensions that are not complete. */
  private static final Map<String, String> NOTICES =
      Map.of(
          "pgcrypto",
          "only gen_random_uuid() of pgcrypto is supported",
          "uuid-ossp",
          "only uuid_generate_v4() of uuid-ossp is supported",
          "plpgsql",
          "functions, triggers and DO are not supported");

  void executeStatement(SchemaStatement.ExtensionStatement statement) {
    Transaction transaction = editor.getTransaction();
    switch (statement) {
      case SchemaStatement.CreateExtension create -> createExtension(create);
      case SchemaStatement.CommentOnExtension comment ->
          findExtension(comment.name(), false)
              .ifPresent(
                  old ->
                      new Extension(
                              old.name(),
                              old.id(),
                              old.schemaId(),
                              Optional.ofNullable(comment.text()))
                          .putRecord(transaction));
      case SchemaStatement.DropExtensions drop ->
          drop.names()
              .forEach(
                  name ->
                      findExtension(name, drop.isIfExists())
                          .ifPresent(extension -> extension.deleteRecord(transaction)));
    }
  }

  private void createExtension(SchemaStatement.CreateExtension create) {
    String name = create.name();
    if (!Extension.VERSIONS.containsKey(name)) {
      throw SqlException.createUnsupported("extension \"" + name + "\"")
          .withHint(
              "The available extensions are "
                  + String.join(", ", Extension.VERSIONS.keySet())
                  + ".");
    }
    if (Extension.findByName(editor.getTransaction(), name).isPresent()) {
      editor.failUnless(
          create.isIfNotExists(),
          SqlState.DUPLICATE_OBJECT,
          "extension \"" + name + "\" already exists");
      return;
    }
    Optional<Long> schemaId =
        name.equals("plpgsql") || QualifiedName.CATALOG_SCHEMA.equals(create.schemaName())
            ? Optional.empty()
            : Optional.of(
                editor.getNames().chooseSchema(new QualifiedName(create.schemaName(), name)).id());
    new Extension(name, editor.allocateId(), schemaId, Optional.empty())
        .putRecord(editor.getTransaction());
    Optional.ofNullable(NOTICES.get(name)).ifPresent(editor::sendNotice);
  }

  private Optional<Extension> findExtension(String name, boolean isIfExists) {
    Optional<Extension> extension = Extension.findByName(editor.getTransaction(), name);
    if (extension.isEmpty()) {
      editor.failUnless(
          isIfExists, SqlState.UNDEFINED_OBJECT, "extension \"" + name + "\" does not exist");
    }
    return extension;
  }
}
