package io.turnstile.sql.sort;

import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.expression.MemoryPool;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An append-only list of rows that spills to a temporary file. It is valid until its workspace is
 * closed. Reading is fast at a few ascending indexes.
 */
public final class RowList extends AbstractList<@Nullable Object[]> {
  private static final int BLOCK_BYTES = 16 << 10;
  private static final int MAX_CACHED_BLOCK_COUNT = 16;

  /** The rows from {@code firstIndex} on. */
  private record DecodedBlock(int firstIndex, List<@Nullable Object[]> rows, long sizeBytes) {
    boolean contains(int index) {
      return index >= firstIndex && index - firstIndex < rows.size();
    }
  }

  private final Workspace workspace;

  /** The first rows, as objects. */
  private final List<@Nullable Object[]> firstRows = new ArrayList<>(2);

  private long firstRowBytes;
  private @Nullable EncodedRows laterRows;

  public RowList(Workspace workspace) {
    this.workspace = workspace;
  }

  @Override
  public boolean add(@Nullable Object[] row) {
    long sizeBytes = MemoryPool.estimateSizeBytes(row) + Integer.BYTES;
    if (laterRows == null && !workspace.getLimits().exceedsObjectLimit(firstRowBytes)) {
      workspace.reserveBytes(sizeBytes);
      firstRowBytes += sizeBytes;
      return firstRows.add(row);
    }
    if (size() == Integer.MAX_VALUE) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a window partition or a buffered result exceeds rowCount=" + size());
    }
    laterRows = Objects.requireNonNullElseGet(laterRows, EncodedRows::new);
    laterRows.addRow(row, sizeBytes);
    return true;
  }

  @Override
  public @Nullable Object[] get(int index) {
    return laterRows == null || index < firstRows.size()
        ? firstRows.get(index)
        : laterRows.getRow(index - firstRows.size());
  }

  @Override
  public int size() {
    return firstRows.size()
        + (laterRows == null ? 0 : laterRows.storedRowCount + laterRows.pendingRows.size());
  }

  private final class EncodedRows {
    private final RowSerializer serializer = new RowSerializer(workspace);
    private final BlockStore blocks = new BlockStore(workspace);

    /** The most recently used first. */
    private final List<DecodedBlock> cache = new ArrayList<>();

    /** The rows of {@link #pendingBlock}. */
    private final List<@Nullable Object[]> pendingRows = new ArrayList<>();

    private BinaryWriter pendingBlock = new BinaryWriter(0);
    private long pendingBytes;
    private long cachedBytes;
    private int storedRowCount;

    /** The index of each block's first row. */
    private int[] firstIndexes = new int[16];

    void addRow(@Nullable Object[] row, long sizeBytes) {
      workspace.reserveBytes(2 * sizeBytes);
      pendingBytes += 2 * sizeBytes;
      serializer.writeRow(pendingBlock, row, row.length);
      pendingRows.add(row);
      if (pendingBlock.getSizeBytes() >= BLOCK_BYTES
          || workspace.getLimits().exceedsObjectLimit(pendingBytes)) {
        storeBlock();
      }
    }

    private void storeBlock() {
      int blockIndex = blocks.getBlockCount();
      blocks.addBlock(pendingBlock.asByteBuffer());
      if (blockIndex == firstIndexes.length) {
        firstIndexes = Arrays.copyOf(firstIndexes, 2 * blockIndex);
      }
      firstIndexes[blockIndex] = storedRowCount;
      storedRowCount += pendingRows.size();
      pendingRows.clear();
      pendingBlock = new BinaryWriter(BLOCK_BYTES);
      workspace.releaseBytes(pendingBytes);
      pendingBytes = 0;
    }

    @Nullable Object[] getRow(int index) {
      if (index >= storedRowCount) {
        return pendingRows.get(index - storedRowCount);
      }
      if (cache.isEmpty() || !cache.getFirst().contains(index)) {
        loadBlock(index);
      }
      DecodedBlock block = cache.getFirst();
      return block.rows.get(index - block.firstIndex);
    }

    /** Makes the block of the row at {@code index} the first in the cache. */
    private void loadBlock(int index) {
      for (int i = 0; i < cache.size(); i++) {
        if (cache.get(i).contains(index)) {
          cache.addFirst(cache.remove(i));
          return;
        }
      }
      while (cache.size() == MAX_CACHED_BLOCK_COUNT
          || workspace.getLimits().exceedsObjectLimit(cachedBytes)) {
        long sizeBytes = cache.removeLast().sizeBytes;
        workspace.releaseBytes(sizeBytes);
        cachedBytes -= sizeBytes;
      }
      int position = Arrays.binarySearch(firstIndexes, 0, blocks.getBlockCount(), index);
      int blockIndex = position >= 0 ? position : -position - 2;
      ByteBuffer block = blocks.readBlock(blockIndex);
      var input = new BinaryReader(block.array(), block.arrayOffset(), block.limit());
      List<@Nullable Object[]> rows = new ArrayList<>();
      while (input.getRemainingBytes() > 0) {
        rows.add(serializer.readRow(input));
      }
      long sizeBytes = MemoryPool.estimateSizeBytes(rows);
      workspace.reserveBytes(sizeBytes);
      cachedBytes += sizeBytes;
      cache.addFirst(new DecodedBlock(firstIndexes[blockIndex], rows, sizeBytes));
    }
  }
}
