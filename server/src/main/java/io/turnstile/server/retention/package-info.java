/** Keeps the log that the retention slots claim, and maintains the slots of members. */
@NullMarked
package io.turnstile.server.retention;

import org.jspecify.annotations.NullMarked;
