/** Decides which cluster and node ID a process may use, and tells a moved directory from a copy. */
@NullMarked
package io.turnstile.membership.identity;

import org.jspecify.annotations.NullMarked;
