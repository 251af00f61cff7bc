package io.turnstile.server;

import io.turnstile.runtime.SystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads the identifiers that firmware or a hypervisor gives to a Linux machine. */
final class HardwareIds {
  /** The value of {@code addr_assign_type} for an address that no software has set or drawn. */
  private static final String PERMANENT_ADDRESS = "0";

  private HardwareIds() {}

  /**
   * Returns the system UUID, which usually only root can read, and the permanent addresses of the
   * network devices, which a container usually lacks. Blocks.
   */
  static List<String> readHardwareIds(Path sysfs) {
    Optional<String> systemUuid = readText(sysfs.resolve("class/dmi/id/product_uuid"));
    return Stream.concat(systemUuid.stream(), listDeviceAddresses(sysfs).stream())
        // Firmware without an identifier reports one repeated digit.
        .filter(id -> id.chars().filter(Character::isLetterOrDigit).distinct().count() > 1)
        .distinct()
        .sorted()
        .toList();
  }

  private static List<String> listDeviceAddresses(Path sysfs) {
    try (Stream<Path> interfaces = Files.list(sysfs.resolve("class/net"))) {
      return interfaces
          .filter(
              path ->
                  readText(path.resolve("addr_assign_type")).equals(Optional.of(PERMANENT_ADDRESS)))
          .filter(path -> new SystemDisk().exists(path.resolve("device")))
          .flatMap(path -> readText(path.resolve("address")).stream())
          .toList();
    } catch (IOException absentDirectory) {
      return List.of();
    }
  }

  private static Optional<String> readText(Path file) {
    try {
      return Optional.of(Files.readString(file).strip());
    } catch (IOException unreadableFile) {
      return Optional.empty();
    }
  }
}
