/** A client of a logical replication publisher, on pgjdbc. */
@NullMarked
package io.turnstile.subscriber.source;

import org.jspecify.annotations.NullMarked;
