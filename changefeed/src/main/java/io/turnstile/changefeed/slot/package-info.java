/** Logical replication slots: their life cycle, their owners and their lag. */
@NullMarked
package io.turnstile.changefeed.slot;

import org.jspecify.annotations.NullMarked;
