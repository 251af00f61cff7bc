package io.turnstile.runtime.message;

import java.util.Arrays;

/** The wire numbers of a type's components, subtypes or enum constants. */
public final class Numbering {
  private final int[] numbers;

  /**
   * Numbers {@code count} elements of {@code type}: from 0 in an enum, as in Protocol Buffers, and
   * otherwise from 1.
   */
  public Numbering(Class<?> type, int count) {
    int[] reserved = getReservedNumbers(type);
    Arrays.sort(reserved);
    numbers = new int[count];
    int nextNumber = type.isEnum() ? 0 : 1;
    for (int index = 0; index < count; index++) {
      while (Arrays.binarySearch(reserved, nextNumber) >= 0) {
        nextNumber++;
      }
      numbers[index] = nextNumber++;
    }
  }

  public static int[] getReservedNumbers(Class<?> type) {
    ReservedNumbers annotation = type.getAnnotation(ReservedNumbers.class);
    return annotation == null ? new int[0] : annotation.value();
  }

  public int getNumber(int index) {
    return numbers[index];
  }

  /** Returns the index of the element with {@code number}, or a negative value if there is none. */
  int findIndex(int number) {
    return Arrays.binarySearch(numbers, number);
  }
}
