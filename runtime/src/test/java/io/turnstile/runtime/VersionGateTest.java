package io.turnstile.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VersionGateTest {
  static final ClusterVersion SECOND = new ClusterVersion(2);
  static final ClusterVersion THIRD = new ClusterVersion(3);
  static final Release FIRST_RELEASE = new Release("a", ClusterVersion.FIRST, ClusterVersion.FIRST);
  static final Release SECOND_RELEASE = new Release("b", ClusterVersion.FIRST, SECOND);
  static final Release THIRD_RELEASE = new Release("c", SECOND, THIRD);

  @TempDir Path directory;

  @Test
  void allowsARollbackUntilItAdmitsTheNewVersion() {
    VersionGate gate = openGate(SECOND_RELEASE);
    assertThat(directory).isEmptyDirectory();
    assertThat(openGate(FIRST_RELEASE).isActive(ClusterVersion.FIRST)).isTrue();

    gate.admitVersion(SECOND);

    assertThat(directory.resolve("cluster-version-2")).isEmptyFile();
    assertThatThrownBy(() -> openGate(FIRST_RELEASE))
        .isInstanceOf(UnsupportedClusterVersionException.class)
        .hasMessageContaining("has clusterVersion=2, but release='a' supports only 1.");
  }

  @Test
  void opensOnlyForAnAdmittedVersionThatIsActivated() {
    VersionGate gate = openGate(SECOND_RELEASE);
    assertThatThrownBy(() -> gate.activateVersion(SECOND))
        .hasMessageContaining("admittedVersion=1");
    gate.admitVersion(SECOND);
    assertThat(gate.isActive(SECOND)).isFalse();
    assertThat(openGate(SECOND_RELEASE).isActive(SECOND)).as("after a restart").isFalse();

    gate.activateVersion(SECOND);

    assertThat(gate.isActive(SECOND)).isTrue();
  }

  @Test
  void reportsAVersionThatItCannotRead() {
    VersionGate gate = openGate(SECOND_RELEASE);

    assertThat(gate.tryAdmitVersion(THIRD)).isFalse();

    assertThat(gate.getRefusal().resultNow()).contains("clusterVersion=3");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void admitsNoVersionThatItCannotRecord() {
    var gate = new VersionGate(SECOND_RELEASE);
    gate.attachMarker(new VersionMarker(new SystemDisk(), directory.resolve("absent")));

    assertThat(gate.tryAdmitVersion(SECOND)).isFalse();

    assertThat(gate.getAdmittedVersion()).isEqualTo(ClusterVersion.FIRST);
    assertThat(gate.getRefusal()).isNotDone();
  }

  @Test
  void marksANewDirectoryWithTheOldestFormatsThatItWrites() {
    VersionGate gate = openGate(THIRD_RELEASE);
    assertThat(new SystemDisk().listDirectory(directory))
        .containsExactly(directory.resolve("cluster-version-2"));

    gate.admitVersion(THIRD);

    assertThat(new SystemDisk().listDirectory(directory))
        .containsExactly(directory.resolve("cluster-version-3"));
  }

  private VersionGate openGate(Release release) {
    var gate = new VersionGate(release);
    gate.attachMarker(new VersionMarker(new SystemDisk(), directory));
    return gate;
  }
}
