package io.turnstile.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HardwareIdsTest {
  @TempDir Path sysfs;

  @Test
  void readsTheSystemUuidAndThePermanentAddressesOfDevices() throws IOException {
    writeFile("class/dmi/id/product_uuid", "ec2a-17");
    addInterface("eth0", "0a:00:01", "0", /* hasDevice= */ true);
    addInterface("eth1", "0a:00:02", "3", /* hasDevice= */ true);
    addInterface("veth0", "0a:00:03", "0", /* hasDevice= */ false);

    assertThat(HardwareIds.readHardwareIds(sysfs)).containsExactly("0a:00:01", "ec2a-17");
  }

  @Test
  void findsNoIdentifierWithoutFilesOrInAPlaceholder() throws IOException {
    assertThat(HardwareIds.readHardwareIds(sysfs)).isEmpty();

    writeFile("class/dmi/id/product_uuid", "ffffffff-ffff");
    addInterface("eth0", "00:00:00", "0", /* hasDevice= */ true);
    assertThat(HardwareIds.readHardwareIds(sysfs)).isEmpty();
  }

  private void addInterface(String name, String address, String assignType, boolean hasDevice)
      throws IOException {
    writeFile("class/net/" + name + "/address", address);
    writeFile("class/net/" + name + "/addr_assign_type", assignType);
    if (hasDevice) {
      writeFile("class/net/" + name + "/device", "");
    }
  }

  private void writeFile(String name, String text) throws IOException {
    Path file = sysfs.resolve(name);
    Files.createDirectories(file.getParent());
    Files.writeString(file, text + "\n");
  }
}
