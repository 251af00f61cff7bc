/**
 * Makes nodes without clients yield processors to the nodes of their cluster on the same machine.
 * See journal/processor-sharing.md.
 */
@NullMarked
package io.turnstile.server.sharing;

import org.jspecify.annotations.NullMarked;
