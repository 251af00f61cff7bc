/** Moves a PostgreSQL database to Turnstile and back while it runs; a client of both. */
@NullMarked
package io.turnstile.subscriber.migration;

import org.jspecify.annotations.NullMarked;
