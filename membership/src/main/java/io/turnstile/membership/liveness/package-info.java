/** Finds out which members answer. */
@NullMarked
package io.turnstile.membership.liveness;

import org.jspecify.annotations.NullMarked;
