/** The row changes of published tables, and what SQL needs from replication slots. */
@NullMarked
package io.turnstile.sql.replication;

import org.jspecify.annotations.NullMarked;
