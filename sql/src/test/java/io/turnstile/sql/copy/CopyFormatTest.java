package io.turnstile.sql.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.type.OutputStyle;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.SqlType;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

final class CopyFormatTest {
  private static final String ALPHABET = "ab,;\t\"\\.N\r\n x0é";
  private static final CopyOptions TEXT = createOptions();
  private static final CopyOptions CSV = createOptions("format", "csv");
  private static final List<CopyOptions> ALL_OPTIONS =
      List.of(
          TEXT,
          CSV,
          createOptions("delimiter", ",", "encoding", "latin1"),
          createOptions("format", "csv", "delimiter", ";", "escape", "\\", "null", "N"));

  private final Random random = new Random(Long.getLong("turnstile.seed", 1));

  @Test
  void formattedRowsReadBackAtAnyChunkBoundary() {
    for (int iteration = 0; iteration < 4000; iteration++) {
      CopyOptions options = ALL_OPTIONS.get(iteration % ALL_OPTIONS.size());
      var columns =
          Collections.nCopies(random.nextInt(1, 4), new ResultColumn("c", SqlType.TEXT, -1));
      var formatter = new CopyFormatter(columns, options, new OutputStyle(SqlTimeZone.UTC, false));
      var output = new ByteArrayOutputStream();
      List<List<String>> rows = new ArrayList<>();
      for (int count = random.nextInt(5); count > 0; count--) {
        rows.add(
            columns.stream().map(_ -> random.nextInt(5) == 0 ? null : generateText(5)).toList());
        output.writeBytes(formatter.formatRow(rows.getLast().toArray()));
      }
      assertThat(readRows(output.toByteArray(), options)).isEqualTo(rows);
    }
  }

  @Test
  void randomInputGivesTheSameOutcomeAtAnyChunkBoundary() {
    Set<Boolean> wasRefused = new HashSet<>();
    for (int iteration = 0; iteration < 10_000; iteration++) {
      byte[] input = generateText(20).getBytes(StandardCharsets.UTF_8);
      CopyOptions options = ALL_OPTIONS.get(iteration % ALL_OPTIONS.size());
      Object outcome = readOutcome(input, options);
      assertThat(readOutcome(input, options)).isEqualTo(outcome);
      wasRefused.add(outcome instanceof SqlState);
    }
    assertThat(wasRefused).hasSize(2);
  }

  @Test
  void readsCsvAsSpreadsheetsSaveIt() {
    var expected = List.of(Arrays.asList("1", "a \"b\",\nc", null), List.of("2", "", " é "));
    for (String terminator : List.of("\n", "\r\n", "\r")) {
      assertThat(readOutcome("1,\"a \"\"b\"\",\nc\"," + terminator + "2,\"\", é ", CSV))
          .isEqualTo(expected);
    }
  }

  @Test
  void readsEscapesAndStopsAtTheEndMarker() {
    assertThat(readOutcome("\\303\\xa9\\t\\q\t\\N\t\\\\N\n\\.\nignored\n", TEXT))
        .isEqualTo(List.of(Arrays.asList("é\tq", null, "\\N")));
  }

  @Test
  void comparesTheNullMarkerBeforeDecodingEscapes() {
    assertThat(readOutcome("\\0\t\\\\0\t\\0\n", createOptions("null", "\\0")))
        .isEqualTo(List.of(Arrays.asList(null, "\\0", null)));
  }

  @Test
  void refusesMalformedInput() {
    assertThat(readOutcome("a\nb\r\n", CSV)).isEqualTo(SqlState.BAD_COPY_FILE_FORMAT);
    assertThat(readOutcome("\"a\n", CSV)).isEqualTo(SqlState.BAD_COPY_FILE_FORMAT);
    assertThat(readOutcome("a\\\0", TEXT)).isEqualTo(SqlState.CHARACTER_NOT_IN_REPERTOIRE);
    assertThat(readOutcome("\\0", TEXT)).isEqualTo(SqlState.CHARACTER_NOT_IN_REPERTOIRE);
    assertThat(readOutcome(new byte[] {'a', (byte) 0xe9, '\n'}, CSV))
        .isEqualTo(SqlState.CHARACTER_NOT_IN_REPERTOIRE);
  }

  @Test
  void refusesARecordWithoutEnd() {
    byte[] chunk = "x".repeat(1 << 16).getBytes(StandardCharsets.UTF_8);
    assertThatThrownBy(new RecordReader(() -> chunk, _ -> {}, CSV)::readRecord)
        .hasMessageContaining("COPY record exceeds");
  }

  private Object readOutcome(String input, CopyOptions options) {
    return readOutcome(input.getBytes(StandardCharsets.UTF_8), options);
  }

  private Object readOutcome(byte[] input, CopyOptions options) {
    try {
      return readRows(input, options);
    } catch (SqlException exception) {
      return exception.getState();
    }
  }

  private List<List<String>> readRows(byte[] input, CopyOptions options) {
    ByteBuffer remaining = ByteBuffer.wrap(input);
    var reader =
        new RecordReader(
            () -> {
              if (!remaining.hasRemaining()) {
                return null;
              }
              byte[] chunk = new byte[Math.min(random.nextInt(8), remaining.remaining())];
              remaining.get(chunk);
              return chunk;
            },
            _ -> {},
            options);
    var splitter = new FieldSplitter(options);
    List<List<String>> rows = new ArrayList<>();
    for (CharBuffer record = reader.readRecord(); record != null; record = reader.readRecord()) {
      rows.add(new ArrayList<>());
      for (splitter.startRecord(record); splitter.hasField(); ) {
        rows.getLast().add(splitter.readField());
      }
    }
    return rows;
  }

  private String generateText(int maxLength) {
    return random
        .ints(random.nextInt(maxLength), 0, ALPHABET.length())
        .mapToObj(index -> ALPHABET.substring(index, index + 1))
        .collect(Collectors.joining());
  }

  private static CopyOptions createOptions(String... namesAndValues) {
    Map<String, List<String>> options = new HashMap<>();
    for (int index = 0; index < namesAndValues.length; index += 2) {
      options.put(namesAndValues[index], List.of(namesAndValues[index + 1]));
    }
    return CopyOptions.create(options, true);
  }
}
