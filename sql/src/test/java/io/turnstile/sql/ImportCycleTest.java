package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No source file of this module imports itself through other files. */
final class ImportCycleTest {
  private static final Path SOURCE_DIRECTORY = Path.of("src/main/java");
  private static final Pattern IMPORT =
      Pattern.compile("(?m)^import (?:static )?(io\\.turnstile\\.sql(?:\\.[a-z]+)*\\.[A-Z]\\w*)");

  @Test
  void sourcesHaveNoImportCycle() throws IOException {
    Map<String, List<String>> importsByClass = new TreeMap<>();
    try (Stream<Path> files = Files.walk(SOURCE_DIRECTORY)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        importsByClass.put(
            SOURCE_DIRECTORY.relativize(file).toString().replace(".java", "").replace('/', '.'),
            IMPORT.matcher(Files.readString(file)).results().map(match -> match.group(1)).toList());
      }
    }
    assertThat(importsByClass.get(SqlEngine.class.getName())).isNotEmpty();
    Set<String> checkedClasses = new HashSet<>();
    for (String className : importsByClass.keySet()) {
      assertNoCycle(className, importsByClass, new ArrayList<>(), checkedClasses);
    }
  }

  private static void assertNoCycle(
      String className,
      Map<String, List<String>> importsByClass,
      List<String> path,
      Set<String> checkedClasses) {
    assertThat(path)
        .as("the chain of imports that leads to %s", className)
        .doesNotContain(className);
    if (checkedClasses.add(className)) {
      path.add(className);
      importsByClass
          .get(className)
          .forEach(imported -> assertNoCycle(imported, importsByClass, path, checkedClasses));
      path.removeLast();
    }
  }
}
