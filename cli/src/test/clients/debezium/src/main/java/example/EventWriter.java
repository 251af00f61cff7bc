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
import java.util.List;
import java.util.Properties;

/** Runs Debezium with the properties in the first file, and writes each event to the second. */
public final class EventWriter {
  public static void main(String[] arguments) throws IOException {
    var properties = new Properties();
    try (Reader reader = Files.newBufferedReader(Path.of(arguments[0]))) {
      properties.load(reader);
    }
    Writer output = Files.newBufferedWriter(Path.of(arguments[1]));
    DebeziumEngine.create(Json.class)
        .using(properties)
        .notifying((events, committer) -> writeEvents(events, committer, output))
        .using((isSuccess, message, failure) -> Runtime.getRuntime().halt(isSuccess ? 0 : 1))
        .build()
        .run();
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
