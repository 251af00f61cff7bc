/** PostgreSQL's replication commands, and the stream in the format of {@code pgoutput}. */
@NullMarked
package io.turnstile.changefeed.protocol;

import org.jspecify.annotations.NullMarked;
