package io.turnstile.testing;

import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.function.Executable;

/** Marks the assertion that an open bug fails. README.md or the manual names each such test. */
public final class KnownIssue {
  private KnownIssue() {}

  /**
   * Runs {@code correctBehavior}, which must throw an {@link AssertionError}. The test thus fails
   * once the bug is gone, and on any other exception.
   */
  public static void expectFailure(Executable correctBehavior) {
    Assertions.assertThrows(
        AssertionError.class,
        correctBehavior,
        "If the known issue is fixed, assert directly, and remove it from the known issues");
  }
}
