package io.turnstile.sql.planner;

import io.turnstile.sql.access.Privilege;
import io.turnstile.sql.access.Requirement;
import io.turnstile.sql.access.Requirements;
import io.turnstile.sql.access.Securable;
import io.turnstile.sql.catalog.SchemaObject;
import io.turnstile.sql.catalog.ViewDefinition;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the privileges that a statement needs while it is bound. Used by one thread. */
final class RequirementCollector {
  /**
   * One mention of a table, view or sequence.
   *
   * @param columnIndexesBySlot the columns that expressions can read
   * @param isScanned whether it needs {@code SELECT} even if no column is read
   */
  private record Mention(
      Securable object,
      @Nullable Securable view,
      Map<Integer, Integer> columnIndexesBySlot,
      boolean isScanned) {}

  private final List<Mention> mentions = new ArrayList<>();
  private final Set<Requirement> requirements = new LinkedHashSet<>();
  private final BitSet readSlots = new BitSet();

  /** The view whose query is being bound. */
  private @Nullable Securable view;

  /** Runs {@code planning}, whose relations the owner of {@code definition} needs privileges on. */
  <T> T enterView(ViewDefinition definition, Supplier<T> planning) {
    Securable enclosingView = view;
    view = Securable.of(definition);
    T result = planning.get();
    view = enclosingView;
    return result;
  }

  void addTable(TableSource source, boolean isScanned) {
    Map<Integer, Integer> columnIndexes = new TreeMap<>();
    source
        .getTable()
        .getVisibleColumnIndexes()
        .forEach(index -> columnIndexes.put(source.getFirstSlot() + index, index));
    mentions.add(new Mention(Securable.of(source.getTable()), view, columnIndexes, isScanned));
  }

  void addView(ViewDefinition definition, List<Namespace.Field> fields) {
    Map<Integer, Integer> columnIndexes = new TreeMap<>();
    for (int i = 0; i < fields.size(); i++) {
      columnIndexes.put(((Leaves.Column) fields.get(i).expression()).slot(), i);
    }
    mentions.add(new Mention(Securable.of(definition), view, columnIndexes, true));
  }

  /** Records that the text of the statement or of a view reads {@code field}. */
  void addRead(Expression field) {
    field.collectSlots(readSlots);
  }

  /** {@code columnIndexes} are those of {@link Requirement.ObjectUse}. */
  void addUse(SchemaObject object, Privilege privilege, List<Integer> columnIndexes) {
    requirements.add(
        new Requirement.ObjectUse(Securable.of(object), List.of(privilege), columnIndexes, view));
  }

  Requirements build(Set<String> schemaNames) {
    Set<Requirement> all = new LinkedHashSet<>();
    schemaNames.forEach(name -> all.add(new Requirement.SchemaUsage(name)));
    all.addAll(requirements);
    // A view's own privilege is reported before those of its tables.
    for (Mention mention :
        mentions.stream().sorted(Comparator.comparing(other -> other.view != null)).toList()) {
      List<Integer> columnIndexes =
          mention.columnIndexesBySlot.entrySet().stream()
              .filter(column -> readSlots.get(column.getKey()))
              .map(Map.Entry::getValue)
              .toList();
      if (mention.isScanned || !columnIndexes.isEmpty()) {
        all.add(
            new Requirement.ObjectUse(
                mention.object, List.of(Privilege.SELECT), columnIndexes, mention.view));
      }
    }
    return new Requirements(all);
  }
}
