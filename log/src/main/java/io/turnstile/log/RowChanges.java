package io.turnstile.log;

import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The framing of the row changes in a {@link LogRecord.Commit}, which no shard applies. SQL encodes
 * the tables and the changes. A block describes its own tables, so a reader needs no catalog. See
 * journal/row-changes.md.
 */
public final class RowChanges {
  /** The encoded description of a table. Immutable, and compared by its bytes. */
  public static final class Table {
    private final byte[] bytes;
    private final int hash;

    public Table(byte[] bytes) {
      this.bytes = bytes;
      hash = (int) Hashes.hashBytes(bytes, 0);
    }

    /** Returns the description, which the caller must not modify. */
    public byte[] getBytes() {
      return bytes;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Table table && Arrays.equals(bytes, table.bytes);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  /** One encoded change of {@code table}. */
  public record Change(Table table, byte[] bytes) {}

  /**
   * Marks a block as a part of a large transaction that has not committed.
   *
   * @param chunkIndex counts the chunks of the stage from 0, in log order
   */
  public record ChunkHeader(long stageId, long chunkIndex) {}

  /** What a commit counts for each table, published or not. The ordinal is the format. */
  public enum CountKind {
    INSERT,
    UPDATE,
    DELETE,
    /** The removal of all rows, which are not counted. */
    CLEAR;

    public static final int COUNT = values().length;
  }

  /** Receives the entries of a block in the order of the transaction's statements. */
  public interface Visitor<TableT> {
    /** Returns what {@link #visitChange} receives for the block's changes of that table. */
    TableT decodeTable(Table table);

    void visitChange(TableT table, BinaryReader change);

    /** The changes in the {@code chunkCount} earlier chunks of {@code stageId} belong here. */
    void visitStage(long stageId, long chunkCount);
  }

  /** Encodes one block. Not thread-safe. */
  public static final class Builder {
    private final BinaryWriter output = new BinaryWriter(128);
    private final Map<Table, Integer> indexesByTable = new HashMap<>();
    private int changeCount;

    /** Starts the block of a commit. */
    public Builder() {}

    /** Starts a chunk. */
    public Builder(ChunkHeader header) {
      output.writeByte(CHUNK_TAG);
      output.writeLong(header.stageId);
      output.writeVarLong(header.chunkIndex);
    }

    /** Precedes all other entries. {@code counts} is indexed by {@link CountKind}. */
    public void addCounts(Table table, long[] counts) {
      long anyCount = 0;
      for (long count : counts) {
        anyCount |= count;
      }
      if (anyCount != 0) {
        output.writeByte(COUNTS_TAG);
        output.writeBytes(table.bytes);
        for (long count : counts) {
          output.writeVarLong(count);
        }
      }
    }

    public void addChange(Change change) {
      if (++changeCount > MAX_CHANGE_COUNT) {
        throw new IllegalStateException(
            "a log record has more row changes than maxChangeCount=" + MAX_CHANGE_COUNT);
      }
      Integer tableIndex = indexesByTable.get(change.table);
      if (tableIndex == null) {
        tableIndex = indexesByTable.size();
        indexesByTable.put(change.table, tableIndex);
        output.writeByte(TABLE_TAG);
        output.writeBytes(change.table.bytes);
      }
      output.writeByte(CHANGE_TAG);
      output.writeVarLong(tableIndex);
      output.writeBytes(change.bytes);
    }

    /** See {@link Visitor#visitStage}. */
    public void addStage(long stageId, long chunkCount) {
      output.writeByte(STAGE_TAG);
      output.writeLong(stageId);
      output.writeVarLong(chunkCount);
    }

    public int getSizeBytes() {
      return output.getSizeBytes();
    }

    public byte[] toByteArray() {
      return output.toByteArray();
    }
  }

  public static final byte[] NONE = new byte[0];

  /** Each change of a record has an LSN of its own, of which there are 2^18 for each position. */
  public static final int MAX_CHANGE_COUNT = 250_000;

  private static final int TABLE_TAG = 0;
  private static final int CHANGE_TAG = 1;
  private static final int CHUNK_TAG = 2;
  private static final int STAGE_TAG = 3;
  private static final int COUNTS_TAG = 4;

  private RowChanges() {}

  /** Returns the header of a chunk, or null for the block of a commit. Consumes nothing. */
  public static @Nullable ChunkHeader findChunkHeader(ByteBuffer block) {
    var reader = new BinaryReader(block.duplicate());
    return reader.readUnsignedByte() == CHUNK_TAG ? readChunkHeader(reader) : null;
  }

  /** Consumes the counts at the start of {@code block}. Only a published table has more. */
  public static void visitCounts(ByteBuffer block, BiConsumer<Table, long[]> visitor) {
    while (block.hasRemaining() && block.get(block.position()) == COUNTS_TAG) {
      var reader = new BinaryReader(block.duplicate());
      reader.skipBytes(1);
      var table = new Table(reader.readBytes());
      long[] counts = new long[CountKind.COUNT];
      Arrays.setAll(counts, _ -> reader.readVarLong());
      block.position(block.limit() - reader.getRemainingBytes());
      visitor.accept(table, counts);
    }
  }

  /** Consumes {@code block}, and ignores its counts. */
  public static <TableT> void visitEntries(ByteBuffer block, Visitor<TableT> visitor) {
    visitCounts(block, (_, _) -> {});
    var reader = new BinaryReader(block);
    List<TableT> tables = new ArrayList<>();
    while (reader.getRemainingBytes() > 0) {
      int tag = reader.readUnsignedByte();
      switch (tag) {
        case TABLE_TAG -> tables.add(visitor.decodeTable(new Table(reader.readBytes())));
        case CHANGE_TAG -> {
          long tableIndex = reader.readVarLong();
          if (tableIndex < 0 || tableIndex >= tables.size()) {
            throw new MalformedDataException(
                "a row change has tableIndex=" + tableIndex + " of tableCount=" + tables.size());
          }
          visitor.visitChange(
              tables.get((int) tableIndex),
              new BinaryReader(reader.readRegion(reader.readLength())));
        }
        case CHUNK_TAG -> readChunkHeader(reader);
        case STAGE_TAG -> visitor.visitStage(reader.readLong(), reader.readVarLong());
        default -> throw new MalformedDataException("tag=" + tag + " is no entry of row changes");
      }
    }
  }

  private static ChunkHeader readChunkHeader(BinaryReader reader) {
    return new ChunkHeader(reader.readLong(), reader.readVarLong());
  }
}
