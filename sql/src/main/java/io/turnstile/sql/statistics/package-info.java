/** Samples of the indexes, from which the planner estimates row counts. */
@NullMarked
package io.turnstile.sql.statistics;

import org.jspecify.annotations.NullMarked;
