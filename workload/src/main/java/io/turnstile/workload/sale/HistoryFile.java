package io.turnstile.workload.sale;

import io.turnstile.workload.WorkloadException;
import io.turnstile.workload.load.Outcome;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Stores the writers' histories for a later check. docs/formats.md describes the format. */
public final class HistoryFile {
  private static final int MAGIC = 0x54535748;
  private static final int FORMAT_VERSION = 1;

  private HistoryFile() {}

  public static void write(Path file, List<WriterHistory> histories) {
    try (var output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      writeHistories(output, histories);
    } catch (IOException exception) {
      throw new WorkloadException("cannot write the history file " + file, exception);
    }
  }

  public static List<WriterHistory> read(Path file) {
    try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      return readHistories(input, file.toString());
    } catch (EOFException exception) {
      throw new WorkloadException("the history file " + file + " is truncated");
    } catch (IOException exception) {
      throw new WorkloadException("cannot read the history file " + file, exception);
    }
  }

  /** Returns the contents of a history file. */
  public static byte[] encode(List<WriterHistory> histories) throws IOException {
    var bytes = new ByteArrayOutputStream();
    writeHistories(new DataOutputStream(bytes), histories);
    return bytes.toByteArray();
  }

  public static List<WriterHistory> decode(byte[] bytes) throws IOException {
    return readHistories(new DataInputStream(new ByteArrayInputStream(bytes)), "the received data");
  }

  private static void writeHistories(DataOutputStream output, List<WriterHistory> histories)
      throws IOException {
    output.writeInt(MAGIC);
    output.writeInt(FORMAT_VERSION);
    output.writeInt(histories.size());
    for (WriterHistory history : histories) {
      output.writeInt(history.getWriterId());
      output.writeInt(history.getSeatMismatchCount());
      output.writeInt(history.getAttemptCount());
      for (int number = 1; number <= history.getAttemptCount(); number++) {
        WriterHistory.Attempt attempt = history.getAttempt(number);
        output.writeLong(attempt.startMicros());
        output.writeLong(attempt.endMicros());
        output.writeByte(attempt.outcome().ordinal());
        output.writeByte(attempt.seatCount());
      }
    }
  }

  private static List<WriterHistory> readHistories(DataInputStream input, String sourceName)
      throws IOException {
    if (input.readInt() != MAGIC || input.readInt() != FORMAT_VERSION) {
      throw new WorkloadException(
          sourceName + " is not a history file of version " + FORMAT_VERSION);
    }
    List<WriterHistory> histories = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      histories.add(readWriter(input));
    }
    return histories;
  }

  private static WriterHistory readWriter(DataInputStream input) throws IOException {
    var history = new WriterHistory(input.readInt());
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      history.recordSeatMismatch();
    }
    Outcome[] outcomes = Outcome.values();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      history.startAttempt(input.readLong());
      long endMicros = input.readLong();
      int outcomeCode = input.readUnsignedByte();
      if (outcomeCode >= outcomes.length) {
        throw new IOException("outcomeCode=" + outcomeCode + " is invalid");
      }
      history.finishAttempt(endMicros, outcomes[outcomeCode], input.readUnsignedByte());
    }
    return history;
  }
}
