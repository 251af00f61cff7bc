package io.turnstile.testing.defect;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;

/**
 * The classes that a {@link Defect} or the {@link NextRelease} changes, compiled into a directory
 * outside the product.
 */
public final class DefectiveBuild {
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  private final Path classDirectory;

  private DefectiveBuild(Path classDirectory) {
    this.classDirectory = classDirectory;
  }

  /** Edits the classes that are on this JVM's class path, and writes below {@code directory}. */
  public static DefectiveBuild compile(Defect defect, Path directory) {
    return compile(defect.listEdits(), directory);
  }

  static DefectiveBuild compile(List<SourceEdit> edits, Path directory) {
    Path classDirectory = directory.resolve("classes");
    var arguments =
        new ArrayList<>(List.of("-g", "-proc:none", "-cp", CLASS_PATH, "-d", "" + classDirectory));
    try {
      Files.createDirectories(classDirectory);
      for (Map.Entry<String, String> source : editSources(edits).entrySet()) {
        if (isOnClassPath(source.getKey())) {
          Path file = directory.resolve(Path.of(source.getKey()).getFileName());
          arguments.add(Files.writeString(file, source.getValue()).toString());
        }
      }
      if (edits.stream().anyMatch(e -> e.newText().contains(Defect.APPLY_FILTER))) {
        String name = "DefectiveApplyFilter.java";
        arguments.add(Files.write(directory.resolve(name), readResource(name)).toString());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    runTool("javac", arguments);
    return new DefectiveBuild(classDirectory);
  }

  /** Returns a loader of its own copy of all the project's classes, with the defect. */
  public URLClassLoader createClassLoader() {
    var urls = new ArrayList<URL>();
    try {
      for (String entry :
          (classDirectory + File.pathSeparator + CLASS_PATH).split(File.pathSeparator, -1)) {
        urls.add(Path.of(entry).toUri().toURL());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new URLClassLoader(urls.toArray(URL[]::new), DefectiveBuild.class.getClassLoader()) {
      @Override
      protected Class<?> loadClass(String name, boolean shouldResolve)
          throws ClassNotFoundException {
        if (!name.startsWith("io.turnstile.")) {
          return super.loadClass(name, shouldResolve);
        }
        synchronized (getClassLoadingLock(name)) {
          Class<?> loaded = findLoadedClass(name);
          return loaded != null ? loaded : findClass(name);
        }
      }
    };
  }

  /** Returns the JVM option with which a node's process runs the defect. */
  public String createJavaOption() {
    Path jar = classDirectory.resolveSibling("agent.jar");
    Path manifest = classDirectory.resolveSibling("MANIFEST.MF");
    Path agentFile =
        classDirectory.resolve(DefectAgent.class.getName().replace('.', '/') + ".class");
    try {
      Files.createDirectories(Objects.requireNonNull(agentFile.getParent()));
      Files.write(agentFile, readResource("DefectAgent.class"));
      Files.writeString(manifest, "Premain-Class: " + DefectAgent.class.getName() + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    runTool("jar", List.of("cfm", "" + jar, "" + manifest, "-C", "" + classDirectory, "."));
    return "-javaagent:" + jar + "=" + classDirectory;
  }

  /** Returns the edited sources, by their paths below a module's source directory. */
  static Map<String, String> editSources(List<SourceEdit> edits) throws IOException {
    var sources = new TreeMap<String, String>();
    for (SourceEdit edit : edits) {
      Path file = findSource(edit.className());
      String path = file.toString().substring(file.toString().lastIndexOf("io/turnstile/"));
      sources.put(path, edit.applyTo(sources.getOrDefault(path, Files.readString(file))));
    }
    return sources;
  }

  private static Path findSource(String className) throws IOException {
    Path root = Path.of("").toAbsolutePath();
    while (!Files.isDirectory(root.resolve("testing/src"))) {
      root =
          Objects.requireNonNull(
              root.getParent(), "the working directory is not in the repository");
    }
    var files = new ArrayList<Path>();
    try (Stream<Path> modules = Files.list(root)) {
      for (Path directory :
          modules
              .map(module -> module.resolve("src/main/java"))
              .filter(Files::isDirectory)
              .toList()) {
        try (Stream<Path> paths = Files.walk(directory)) {
          paths.filter(path -> path.endsWith(className + ".java")).forEach(files::add);
        }
      }
    }
    if (files.size() != 1) {
      throw new IllegalStateException(
          "className="
              + className
              + " has files="
              + files
              + "; expected 1. Update the edit in Defect.java");
    }
    return files.getFirst();
  }

  private static boolean isOnClassPath(String sourcePath) {
    return ClassLoader.getSystemResource(sourcePath.replace(".java", ".class")) != null;
  }

  private static byte[] readResource(String name) throws IOException {
    try (InputStream input = Objects.requireNonNull(Defect.class.getResourceAsStream(name), name)) {
      return input.readAllBytes();
    }
  }

  private static void runTool(String name, List<String> arguments) {
    var output = new StringWriter();
    var writer = new PrintWriter(output, true);
    int exitCode =
        ToolProvider.findFirst(name)
            .orElseThrow()
            .run(writer, writer, arguments.toArray(String[]::new));
    if (exitCode != 0) {
      throw new IllegalStateException(name + " failed with exitCode=" + exitCode + ":\n" + output);
    }
  }
}
