/** The keys that reads refuse, because {@code verify} has found conflicting copies. */
@NullMarked
package io.turnstile.transaction.dispute;

import org.jspecify.annotations.NullMarked;
