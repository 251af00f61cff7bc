package io.turnstile.sql.access;

import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.NameResolver;
import io.turnstile.sql.catalog.SearchPath;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides what one statement of a session may do. */
public interface Authorizer {
  /** For referential actions, and for users whose {@link FileRole} the session has checked. */
  Authorizer UNRESTRICTED = _ -> null;

  /** Returns the first of {@code requirements} that is not met, or null. */
  @Nullable Requirement findViolation(Requirements requirements);

  default boolean isAllowed(Requirement requirement) {
    return findViolation(new Requirements(List.of(requirement))) == null;
  }

  default void require(Requirement requirement) {
    if (!isAllowed(requirement)) {
      throw requirement.createViolation();
    }
  }

  default void requireAll(Requirements requirements) {
    Requirement violation = findViolation(requirements);
    if (violation != null) {
      throw violation.createViolation();
    }
  }

  default NameResolver createResolver(Catalog catalog, SearchPath path) {
    return new NameResolver(
        catalog, path, schemaName -> isAllowed(new Requirement.SchemaUsage(schemaName)));
  }
}
