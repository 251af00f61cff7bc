package io.turnstile.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Dependencies between modules point down only. */
final class ModuleOrderTest {
  private static final List<String> MODULES_TOP_DOWN =
      List.of(
          "cli",
          "workload",
          "backup",
          "server",
          "pgwire",
          "subscriber",
          "changefeed",
          "sql",
          "transaction",
          "join",
          "snapshot",
          "membership",
          "sequencer",
          "consensus",
          "replication",
          "storage",
          "log",
          "transport",
          "runtime");

  static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.turnstile");

  @Test
  void noModuleDependsOnOneAboveIt() {
    for (int index = 1; index < MODULES_TOP_DOWN.size(); index++) {
      forbidDependencies(MODULES_TOP_DOWN.get(index), MODULES_TOP_DOWN.subList(0, index));
    }
  }

  @Test
  void workloadIsOnlyAClient() {
    forbidDependencies("workload", MODULES_TOP_DOWN.subList(2, MODULES_TOP_DOWN.size()));
  }

  private static void forbidDependencies(String module, List<String> forbiddenModules) {
    noClasses()
        .that()
        .resideInAPackage(getPackagePattern(module))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            forbiddenModules.stream()
                .map(ModuleOrderTest::getPackagePattern)
                .toArray(String[]::new))
        .check(CLASSES);
  }

  private static String getPackagePattern(String module) {
    return "io.turnstile." + module + "..";
  }
}
