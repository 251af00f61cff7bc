/** Takes a node from process start to serving. */
@NullMarked
package io.turnstile.join;

import org.jspecify.annotations.NullMarked;
