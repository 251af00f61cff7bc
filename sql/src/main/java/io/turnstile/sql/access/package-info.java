/** Roles, privileges and their checks. */
@NullMarked
package io.turnstile.sql.access;

import org.jspecify.annotations.NullMarked;
