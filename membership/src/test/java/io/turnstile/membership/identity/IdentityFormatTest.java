package io.turnstile.membership.identity;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.SystemDisk;
import io.turnstile.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The bytes that release 0.1.0 wrote. A new format version adds bytes, and never replaces these.
 */
class IdentityFormatTest {
  static final String IDENTITY_V1 =
      "000000010000000000000001000000000000000200000000000000030000000000000004ac02010010c46cf6"
          + "d8";
  static final String IDENTITY_V2 =
      "000000020000000000000001000000000000000200000000000000030000000000000004ac02010010010470656572883a030105696e6f6465028b6573ec";
  static final String IDENTITY_V3 =
      "000000030000000000000001000000000000000200000000000000030000000000000004ac02010010010470656572883a030105696e6f64650104626f6f740201610162022e7bdd10";

  @Test
  void readsIdentityOfVersion1(@TempDir Path directory) throws IOException {
    Files.write(directory.resolve("identity"), HexFormat.of().parseHex(IDENTITY_V1));
    Identity identity = new IdentityFile(new SystemDisk(), directory).read().orElseThrow();
    assertThat(identity.diskId()).isEqualTo(new UUID(1, 2));
    assertThat(identity.clusterId()).isEqualTo(new UUID(3, 4));
    assertThat(identity.nodeId()).isEqualTo(300);
    assertThat(identity.isBootstrapping()).isTrue();
    assertThat(identity.hasUnverifiedShards()).isFalse();
    assertThat(identity.restoredShardCount()).isEqualTo(16);
    assertThat(identity.location()).isEmpty();
  }

  @Test
  void readsIdentityOfVersion2(@TempDir Path directory) throws IOException {
    Files.write(directory.resolve("identity"), HexFormat.of().parseHex(IDENTITY_V2));
    assertThat(new IdentityFile(new SystemDisk(), directory).read())
        .contains(createIdentity(new MachineId(Optional.of("inode"), List.of())));
  }

  @Test
  void writesAndReadsIdentityOfVersion3(@TempDir Path directory) throws IOException {
    Identity identity = createIdentity(new MachineId(Optional.of("boot"), List.of("a", "b")));
    var file = new IdentityFile(new SystemDisk(), directory);
    file.write(identity);
    assertThat(HexFormat.of().formatHex(Files.readAllBytes(directory.resolve("identity"))))
        .isEqualTo(IDENTITY_V3);
    assertThat(file.read()).contains(identity);
  }

  private static Identity createIdentity(MachineId machineId) {
    var location =
        new Identity.Location(new Address("peer", 7432), 3, Optional.of("inode"), machineId);
    return new Identity(
        new UUID(1, 2),
        new UUID(3, 4),
        300,
        true,
        false,
        16,
        Optional.of(location),
        Identity.Removal.REJOIN_REQUESTED);
  }
}
