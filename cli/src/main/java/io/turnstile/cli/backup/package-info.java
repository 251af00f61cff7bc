/** The options and output of the commands that use the {@code backup} module. */
@NullMarked
package io.turnstile.cli.backup;

import org.jspecify.annotations.NullMarked;
