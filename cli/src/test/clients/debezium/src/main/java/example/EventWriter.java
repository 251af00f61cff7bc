package example;

import io.debezium.engine.ChangeEvent;
import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Properties;

/** Runs Debezium with the properties in the first file, and writes each event to the second. */
public final class EventWriter {
  private static final int OFFSET_FILE_HEADER_BYTES = 4;

  public static void main(String[] arguments) throws IOException {
    var properties = new Properties();
    try (Reader reader = Files.newBufferedReader(Path.of(arguments[0]))) {
      properties.load(reader);
    }
    // Debezium rewrites its offset file in place, so a kill can leave it without offsets.
    Path offsets = Path.of(properties.getProperty("offset.storage.file.filename"));
    Path backup = Path.of(offsets + ".backup");
    if (Files.exists(backup) && !hasOffsets(offsets)) {
      copyAtomically(backup, offsets);
    }
    Writer output = Files.newBufferedWriter(Path.of(arguments[1]));
    DebeziumEngine.create(Json.class)
        .using(properties)
        .notifying(
            (events, committer) -> {
              writeEvents(events, committer, output);
              if (hasOffsets(offsets)) {
                copyAtomically(offsets, backup);
              }
            })
        .using((isSuccess, message, failure) -> Runtime.getRuntime().halt(isSuccess ? 0 : 1))
        .build()
        .run();
  }

  private static boolean hasOffsets(Path file) {
    return file.toFile().length() > OFFSET_FILE_HEADER_BYTES;
  }

  private static void copyAtomically(Path source, Path target) {
    try {
      Path copy = Files.write(Path.of(target + ".tmp"), Files.readAllBytes(source));
      Files.move(copy, target, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Confirms the events only once they would survive the end of this process. */
  private static void writeEvents(
      List<ChangeEvent<String, String>> events,
      DebeziumEngine.RecordCommitter<ChangeEvent<String, String>> committer,
      Writer output)
      throws InterruptedException {
    try {
      for (ChangeEvent<String, String> event : events) {
        output.write(event.value() + "\n");
      }
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    for (ChangeEvent<String, String> event : events) {
      committer.markProcessed(event);
    }
    committer.markBatchFinished();
  }
}
