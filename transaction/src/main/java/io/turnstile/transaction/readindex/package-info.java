/** Read indexes: rounds that many reads share, from the voters or through the relay tree. */
@NullMarked
package io.turnstile.transaction.readindex;

import org.jspecify.annotations.NullMarked;
