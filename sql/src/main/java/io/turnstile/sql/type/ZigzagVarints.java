package io.turnstile.sql.type;

import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;

/** Variable-length integers in which small negative numbers are short too. */
public final class ZigzagVarints {
  private ZigzagVarints() {}

  public static void writeSigned(BinaryWriter output, long value) {
    output.writeVarLong((value << 1) ^ (value >> 63));
  }

  public static long readSigned(BinaryReader input) {
    long zigzag = input.readVarLong();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }
}
