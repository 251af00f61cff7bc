package io.turnstile.runtime.message;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The numbers of a type's removed components, subtypes or enum constants. {@link MessageCodec}
 * skips them, so that the remaining ones keep their numbers.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface ReservedNumbers {
  int[] value();
}
