/** The external sort of index entries. */
@NullMarked
package io.turnstile.sql.sort;

import org.jspecify.annotations.NullMarked;
