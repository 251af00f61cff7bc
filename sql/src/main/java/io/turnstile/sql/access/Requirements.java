package io.turnstile.sql.access;

import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All privileges that a plan needs. Each execution looks it up, so it keeps its hash. Immutable.
 */
public final class Requirements {
  private final List<Requirement> elements;
  private final int hash;

  public Requirements(Collection<Requirement> elements) {
    this.elements = List.copyOf(elements);
    hash = this.elements.hashCode();
  }

  public List<Requirement> getElements() {
    return elements;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Requirements requirements && elements.equals(requirements.elements);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
