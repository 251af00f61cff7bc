package io.turnstile.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.testing.defect.Defect;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReleaseContentsTest {
  /** The names of classes, enum constants and properties are in a class file's constant pool. */
  @Test
  void containsNoTestCodeAndNoDefect() throws IOException {
    var forbiddenTexts =
        new ArrayList<>(
            List.of("io/turnstile/testing", "io/turnstile/simulator", "turnstile.test.", "Defect"));
    Arrays.stream(Defect.values()).map(Defect::name).forEach(forbiddenTexts::add);
    List<Path> jars;
    try (Stream<Path> files = Files.list(TestCluster.HOME_DIRECTORY.resolve("lib"))) {
      jars = files.filter(file -> file.getFileName().toString().startsWith("turnstile-")).toList();
    }
    assertThat(jars).isNotEmpty();
    var matches = new ArrayList<String>();
    for (Path jar : jars) {
      try (var archive = new ZipFile(jar.toFile())) {
        for (ZipEntry entry : archive.stream().toList()) {
          String contents = new String(archive.getInputStream(entry).readAllBytes(), ISO_8859_1);
          forbiddenTexts.stream()
              .filter(contents::contains)
              .forEach(text -> matches.add(entry.getName() + " contains " + text));
        }
      }
    }
    assertThat(matches).isEmpty();
  }

  @Test
  void refusesAReleaseThatWasUnpackedOverAnother(@TempDir Path homeDirectory) throws Exception {
    TestCluster.copyDirectory(TestCluster.HOME_DIRECTORY.resolve("bin"), homeDirectory);
    Path libraryDirectory = Files.createDirectory(homeDirectory.resolve("lib"));
    Files.createFile(libraryDirectory.resolve("turnstile-cli-0.3.1.jar"));
    Files.createFile(libraryDirectory.resolve("turnstile-cli-0.4.0.jar"));
    String launcher = homeDirectory.resolve("bin/turnstile").toString();

    var result = TestCluster.runProcess(new ProcessBuilder(launcher, "prepare"));

    assertThat(result.exitCode()).isOne();
    assertThat(result.output())
        .contains("turnstile-cli-0.3.1.jar turnstile-cli-0.4.0.jar", "into an empty directory");
  }

  /** Replaced machines that all have the option cannot tell their start from the first one. */
  @Test
  void shippedConfigurationDoesNotOfferBootstrap() {
    for (String name : List.of("turnstile.properties", "turnstile.service")) {
      assertThat(Path.of("../deploy", name)).content().doesNotContainIgnoringCase("bootstrap");
    }
  }
}
