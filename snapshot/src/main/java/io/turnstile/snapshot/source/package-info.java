/** A serving node's side of a transfer: snapshots, their leases, and who holds each chunk. */
@NullMarked
package io.turnstile.snapshot.source;

import org.jspecify.annotations.NullMarked;
