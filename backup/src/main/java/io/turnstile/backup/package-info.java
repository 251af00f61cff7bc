/** Backups, log archives, restores, and reading the log outside a node. */
@NullMarked
package io.turnstile.backup;

import org.jspecify.annotations.NullMarked;
