package io.turnstile.sql;

import io.turnstile.sql.access.Identity;
import io.turnstile.sql.catalog.SearchPath;

/**
 * What a statement's names mean, and whose privileges it needs. As in PostgreSQL, Bind and {@code
 * DECLARE} fix both, although the statement can be planned after the settings have changed.
 */
public record StatementScope(Identity identity, SearchPath searchPath) {}
