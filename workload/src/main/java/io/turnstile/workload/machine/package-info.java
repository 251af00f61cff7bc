/** What a benchmark on several machines needs of each: coordination, samples and memory. */
@NullMarked
package io.turnstile.workload.machine;

import org.jspecify.annotations.NullMarked;
