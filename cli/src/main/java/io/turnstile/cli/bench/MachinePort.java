package io.turnstile.cli.bench;

import io.turnstile.transport.Address;
import java.net.InetSocketAddress;

/** The consecutive ports of one machine of {@code bench cluster}. */
enum MachinePort {
  PEER,
  SQL,
  HTTP,
  PROBE,
  ROUND_TRIP,
  RENDEZVOUS;

  /** Returns this port's address on the machine whose first port is that of {@code machine}. */
  Address getAddress(Address machine) {
    return new Address(machine.host(), machine.port() + ordinal());
  }

  InetSocketAddress resolveAddress(Address machine) {
    return BenchCommand.resolveAddress(getAddress(machine));
  }
}
