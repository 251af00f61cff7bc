/** A node's identity in its cluster, and the liveness of members. */
@NullMarked
package io.turnstile.membership;

import org.jspecify.annotations.NullMarked;
