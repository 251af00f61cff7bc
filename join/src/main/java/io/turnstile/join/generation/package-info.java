/**
 * Replaces a log and its shards that cannot catch up, by building a successor generation beside
 * them. See docs/join.md.
 */
@NullMarked
package io.turnstile.join.generation;

import org.jspecify.annotations.NullMarked;
