/** The receiving side of a transfer, for joiners and backups: requests, writes and relaying. */
@NullMarked
package io.turnstile.snapshot.fetch;

import org.jspecify.annotations.NullMarked;
