package io.turnstile.changefeed.decoding;

import io.turnstile.log.Batch;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Mutation;
import io.turnstile.log.RowChanges;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.sql.catalog.Publications;
import io.turnstile.sql.replication.CountedTable;
import io.turnstile.sql.replication.Lsns;
import io.turnstile.sql.replication.PublicationEvent;
import io.turnstile.sql.replication.PublishedTable;
import io.turnstile.sql.replication.RowChange;
import io.turnstile.sql.type.SqlType;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transaction.staging.Stage;
import io.turnstile.transaction.staging.StageDirectory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the row changes of consecutive batches. Of a large transaction it keeps only where the
 * chunks are, and reads them again at the commit. Not thread-safe, and unusable after an exception.
 */
public final class ChangeDecoder {
  /** Reads a batch that the decoder has seen before. */
  public interface BatchSource {
    Batch readBatchAfter(Cursor cursor);
  }

  private record ChunkLocation(Cursor batchStart, long position) {}

  private record DecodedTable(PublishedTable table, SqlType[] types) {}

  private static final int MAX_CACHED_TABLE_COUNT = 1024;
  private static final byte[] PUBLICATION_PREFIX =
      Keys.getRelationRange(Publications.RELATION_ID).start();

  private final BatchSource source;
  private final ChangeListener listener;
  private final Lsns lsns;
  private final long startPosition;
  private final Map<RowChanges.Table, DecodedTable> tables = new HashMap<>();

  /** The chunks of the stages that are still open, in the order of each stage's first chunk. */
  private final SequencedMap<Long, List<ChunkLocation>> chunksByStageId = new LinkedHashMap<>();

  /**
   * The current commit's writes of publications' keys, until it turns out to have logged events.
   * Release 0.4.0 logged none, and these show only its net effect, or the move of its stage.
   */
  private final List<PublicationEvent> inferredEvents = new ArrayList<>();

  /** {@code listener} receives only the commits after {@code startPosition}. */
  public ChangeDecoder(BatchSource source, ChangeListener listener, Lsns lsns, long startPosition) {
    this.lsns = lsns;
    this.source = source;
    this.listener = listener;
    this.startPosition = startPosition;
  }

  public void decodeBatch(Batch batch) {
    var scan = new BatchScan(batch);
    batch.visitRecords(scan);
    scan.finishRecord();
  }

  /** Returns the cursor before the oldest chunk that a later commit can include. */
  public Optional<Cursor> findOldestChunk() {
    return Optional.ofNullable(chunksByStageId.firstEntry())
        .map(entry -> entry.getValue().getFirst().batchStart());
  }

  /** Tracks the position of a batch's records. */
  private abstract static class RecordVisitor implements Batch.Visitor {
    long position;

    RecordVisitor(Batch batch) {
      position = batch.getPreviousCursor().position().value();
    }

    @Override
    public void visitCommit(LogKey logKey) {
      position++;
    }

    @Override
    public void visitControlRecord(LogRecord record) {
      position++;
    }

    @Override
    public void visitMutation(
        Mutation.Kind kind,
        byte[] bytes,
        int keyStart,
        int keyLength,
        int valueStart,
        int valueLength) {}
  }

  private final class BatchScan extends RecordVisitor {
    private final Batch batch;

    /** What the current record has written. It closes the stages that the record commits. */
    private @Nullable StageDirectory writtenDirectory;

    BatchScan(Batch batch) {
      super(batch);
      this.batch = batch;
    }

    @Override
    public void visitCommit(LogKey logKey) {
      finishRecord();
      super.visitCommit(logKey);
    }

    @Override
    public void visitControlRecord(LogRecord record) {
      finishRecord();
      super.visitControlRecord(record);
    }

    @Override
    public void visitMutation(
        Mutation.Kind kind,
        byte[] bytes,
        int keyStart,
        int keyLength,
        int valueStart,
        int valueLength) {
      if (!chunksByStageId.isEmpty()
          && kind != Mutation.Kind.DELETE_RANGE
          && keyLength == StageDirectory.KEY.length
          && startsWith(bytes, keyStart, StageDirectory.KEY)) {
        writtenDirectory =
            StageDirectory.decode(
                kind == Mutation.Kind.PUT
                    ? Arrays.copyOfRange(bytes, valueStart, valueStart + valueLength)
                    : null);
      } else if (kind != Mutation.Kind.DELETE_RANGE
          && position > startPosition
          && keyLength > PUBLICATION_PREFIX.length
          && startsWith(bytes, keyStart, PUBLICATION_PREFIX)) {
        String name =
            Publications.decodeName(Arrays.copyOfRange(bytes, keyStart, keyStart + keyLength));
        if (kind == Mutation.Kind.DELETE) {
          inferredEvents.add(new PublicationEvent(name, "", 0, 0, List.of()));
        } else {
          byte[] value = Arrays.copyOfRange(bytes, valueStart, valueStart + valueLength);
          inferredEvents.add(
              new PublicationEvent(
                  "", name, Publications.decodePublication(value).id(), 0, List.of()));
        }
      }
    }

    @Override
    public void visitRowChanges(byte[] bytes, int start, int length) {
      ByteBuffer block = ByteBuffer.wrap(bytes, start, length);
      RowChanges.ChunkHeader header = RowChanges.findChunkHeader(block);
      if (header != null) {
        chunksByStageId
            .computeIfAbsent(header.stageId(), _ -> new ArrayList<>())
            .add(new ChunkLocation(batch.getPreviousCursor(), position));
      } else if (position > startPosition) {
        listener.beginTransaction(position, batch.getEpochMicros());
        RowChanges.visitEntries(block, new BlockDecoder(position));
        commitTransaction(() -> listCountedTables(ByteBuffer.wrap(bytes, start, length)));
      }
    }

    private void commitTransaction(Supplier<List<CountedTable>> changedTables) {
      inferredEvents.forEach(listener::acceptPublicationEvent);
      inferredEvents.clear();
      listener.commitTransaction(position, changedTables);
    }

    void finishRecord() {
      if (!inferredEvents.isEmpty()) {
        listener.beginTransaction(position, batch.getEpochMicros());
        commitTransaction(List::of);
      }
      if (writtenDirectory != null) {
        chunksByStageId
            .keySet()
            .retainAll(
                writtenDirectory.stages().stream()
                    .filter(stage -> stage.state() == Stage.State.OPEN)
                    .map(Stage::stageId)
                    .collect(Collectors.toSet()));
        writtenDirectory = null;
      }
    }
  }

  private final class BlockDecoder implements RowChanges.Visitor<DecodedTable> {
    private final long position;
    private int changeIndex;

    BlockDecoder(long position) {
      this.position = position;
    }

    @Override
    public DecodedTable decodeTable(RowChanges.Table encoded) {
      if (tables.size() > MAX_CACHED_TABLE_COUNT) {
        tables.clear();
      }
      return tables.computeIfAbsent(encoded, ChangeDecoder::decodeDescription);
    }

    @Override
    public void visitChange(DecodedTable table, BinaryReader change) {
      RowChange decoded = RowChange.read(change, table.types);
      // An event takes an LSN too, so that every release numbers the other changes alike.
      long lsn = lsns.getChangeLsn(position, changeIndex++);
      if (PublicationEvent.isEventTable(table.table)) {
        inferredEvents.clear();
        listener.acceptPublicationEvent(PublicationEvent.decode(decoded));
      } else {
        listener.acceptChange(table.table, decoded, lsn);
      }
    }

    @Override
    public void visitStage(long stageId, long chunkCount) {
      List<ChunkLocation> chunks = chunksByStageId.getOrDefault(stageId, List.of());
      if (chunks.size() != chunkCount) {
        listener.acceptMissingChunks(position, chunkCount - chunks.size());
      }
      chunks.forEach(ChangeDecoder.this::decodeChunk);
    }
  }

  private void decodeChunk(ChunkLocation chunk) {
    Batch batch = source.readBatchAfter(chunk.batchStart);
    batch.visitRecords(
        new RecordVisitor(batch) {
          @Override
          public void visitRowChanges(byte[] bytes, int start, int length) {
            if (position == chunk.position) {
              RowChanges.visitEntries(
                  ByteBuffer.wrap(bytes, start, length), new BlockDecoder(position));
            }
          }
        });
  }

  private static List<CountedTable> listCountedTables(ByteBuffer block) {
    List<CountedTable> tables = new ArrayList<>();
    RowChanges.visitCounts(block, (table, _) -> tables.add(CountedTable.decodeTable(table)));
    return tables;
  }

  private static DecodedTable decodeDescription(RowChanges.Table encoded) {
    PublishedTable table = PublishedTable.decode(encoded);
    return new DecodedTable(
        table,
        table.columns().stream().map(PublishedTable.Column::getLoggedType).toArray(SqlType[]::new));
  }

  private static boolean startsWith(byte[] bytes, int start, byte[] prefix) {
    return Arrays.equals(bytes, start, start + prefix.length, prefix, 0, prefix.length);
  }
}
