package io.turnstile.cli;

/**
 * The exit codes of all commands. A node that halts itself exits with 7, and a JVM without heap
 * with 137.
 */
public final class ExitCode {
  public static final int SUCCESS = 0;
  public static final int FAILURE = 1;
  public static final int INVALID_ARGUMENTS = 2;
  public static final int CONNECTION_FAILURE = 3;
  public static final int TIMEOUT = 4;
  public static final int MISMATCH = 5;
  public static final int REMOVED = 6;

  private ExitCode() {}
}
