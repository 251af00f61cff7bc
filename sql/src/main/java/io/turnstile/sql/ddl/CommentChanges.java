package io.turnstile.sql.ddl;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.CatalogEntry;
import io.turnstile.sql.catalog.Comment;
import io.turnstile.sql.catalog.OrderMarker;
import io.turnstile.sql.catalog.SchemaObject;
import io.turnstile.sql.catalog.SequenceDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.ViewDefinition;
import io.turnstile.sql.parser.SchemaStatement.CommentOnObject;
import io.turnstile.sql.parser.SchemaStatement.CommentOnPart;
import io.turnstile.sql.parser.SchemaStatement.ObjectType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** {@code COMMENT ON}. */
final class CommentChanges {
  private final SchemaEditor editor;
  private final Catalog catalog;

  CommentChanges(SchemaEditor editor) {
    this.editor = editor;
    this.catalog = editor.getCatalog();
  }

  void commentOnObject(CommentOnObject comment) {
    if (comment.objectType() != ObjectType.TYPE) {
      editor.getNames().getRelation(comment.name());
    }
    CatalogEntry entry =
        Objects.requireNonNull(editor.findObject(comment.objectType(), comment.name(), false));
    if (entry instanceof CatalogEntry.IndexName index) {
      setComment(
          catalog.getTable(index.tableName()), Comment.Target.INDEX, index.name(), comment.text());
    } else if (entry instanceof SequenceDefinition sequence
        && comment.text() != null
        && OrderMarker.endsWithMarker(comment.text())) {
      setComment(
          sequence,
          Comment.Target.OBJECT,
          "",
          OrderMarker.removeMarker(comment.text()).orElse(null));
      new SequenceChanges(editor).enableOrder(sequence.fullName());
    } else {
      setComment((SchemaObject) entry, Comment.Target.OBJECT, "", comment.text());
    }
  }

  void commentOnPart(CommentOnPart comment) {
    if (comment.isColumn()
        && editor.getNames().getRelation(comment.relationName()) instanceof ViewDefinition view) {
      if (!view.getColumnNames().contains(comment.name())) {
        throw new SqlException(
            SqlState.UNDEFINED_COLUMN,
            "column \"%s\" of relation \"%s\" does not exist"
                .formatted(comment.name(), view.name()));
      }
      setComment(view, Comment.Target.COLUMN, comment.name(), comment.text());
      return;
    }
    TableDefinition table = editor.getNames().getTable(comment.relationName());
    if (comment.isColumn()) {
      table.getColumnIndex(comment.name());
    } else {
      ConstraintChanges.requireConstraint(table, comment.name());
    }
    setComment(
        table,
        comment.isColumn() ? Comment.Target.COLUMN : Comment.Target.CONSTRAINT,
        comment.name(),
        comment.text());
  }

  private void setComment(
      SchemaObject owner, Comment.Target target, String targetName, @Nullable String text) {
    List<Comment> comments = new ArrayList<>(owner.comments());
    comments.removeIf(comment -> comment.describes(target, targetName));
    if (text != null) {
      comments.add(new Comment(target, targetName, text));
    }
    catalog.putEntry(owner.withComments(comments));
  }
}
