/** The statements and the stored state of subscriptions, and the writes of their workers. */
@NullMarked
package io.turnstile.sql.subscription;

import org.jspecify.annotations.NullMarked;
