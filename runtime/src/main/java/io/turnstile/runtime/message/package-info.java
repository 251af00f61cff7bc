/** Tagged messages in the Protocol Buffers wire format, derived from records. */
@NullMarked
package io.turnstile.runtime.message;

import org.jspecify.annotations.NullMarked;
