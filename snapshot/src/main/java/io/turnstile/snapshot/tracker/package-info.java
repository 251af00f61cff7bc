/** Decides which receiver fetches which chunk from which node. */
@NullMarked
package io.turnstile.snapshot.tracker;

import org.jspecify.annotations.NullMarked;
