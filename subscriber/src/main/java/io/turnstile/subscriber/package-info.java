/** Runs subscriptions: the initial copy, the tail, and their move to another node. */
@NullMarked
package io.turnstile.subscriber;

import org.jspecify.annotations.NullMarked;
