/** Turns the batches of a log into committed transactions and their row changes. */
@NullMarked
package io.turnstile.changefeed.decoding;

import org.jspecify.annotations.NullMarked;
