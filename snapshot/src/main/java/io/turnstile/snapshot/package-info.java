/** The messages and chunk layout of a snapshot transfer, which both of its sides share. */
@NullMarked
package io.turnstile.snapshot;

import org.jspecify.annotations.NullMarked;
