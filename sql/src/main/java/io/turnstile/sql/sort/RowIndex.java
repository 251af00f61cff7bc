package io.turnstile.sql.sort;

import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds rows by the bytes of {@link SortKeys}. The rows are sorted by the hash of their key into
 * small blocks, which spill to a temporary file; only each block's first hash stays on the heap.
 */
public final class RowIndex {
  private static final int BLOCK_BYTES = 1 << 10;

  private final Workspace workspace;
  private final Workspace sortWorkspace;
  private final RowSerializer serializer;
  private final BlockStore blocks;
  private final BinaryWriter key = new BinaryWriter(64);
  private @Nullable RowSorter sorter;
  private int[] firstHashes = new int[16];

  /** The index is valid until {@code workspace} is closed. */
  public RowIndex(Workspace workspace) {
    this.workspace = workspace;
    sortWorkspace = new Workspace(workspace.getOwner());
    workspace.addCloser(sortWorkspace::close);
    serializer = new RowSerializer(workspace);
    blocks = new BlockStore(workspace);
    sorter = new RowSorter(sortWorkspace, serializer);
  }

  /** Returns the empty key for the next {@link #addRow} or {@link #findRows}. */
  public BinaryWriter startKey() {
    key.clear();
    return key;
  }

  public void addRow(@Nullable Object[] row) {
    RowSorter output = Objects.requireNonNull(sorter, "the index is finished");
    BinaryWriter hashedKey = output.startKey();
    // The sort compares unsigned bytes.
    hashedKey.writeInt(BlockFile.computeChecksum(key.asByteBuffer()) ^ Integer.MIN_VALUE);
    hashedKey.writeRaw(key.asByteBuffer().array(), 0, key.getSizeBytes());
    output.addRow(row);
  }

  /** Ends the input. */
  public void finish() {
    int maxBlockBytes =
        EntryBuffer.writeBlocks(
            Objects.requireNonNull(sorter, "the index is finished").sortEntries(),
            BLOCK_BYTES,
            block -> {
              workspace.getOwner().countRow();
              int blockIndex = blocks.getBlockCount();
              if (blockIndex == firstHashes.length) {
                firstHashes = Arrays.copyOf(firstHashes, 2 * blockIndex);
              }
              firstHashes[blockIndex] = readHash(block, 0);
              blocks.addBlock(block);
            });
    sorter = null;
    sortWorkspace.close();
    // A lookup holds a block, and a row as objects.
    workspace.reserveBytes(2L * maxBlockBytes);
  }

  /** Returns the rows with the key from {@link #startKey}, in the order of their addition. */
  public Iterator<@Nullable Object[]> findRows() {
    int hash = BlockFile.computeChecksum(key.asByteBuffer());
    // Rows with the hash can begin in the last block that starts with a smaller one.
    int low = 0;
    for (int high = blocks.getBlockCount() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (firstHashes[middle] < hash) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return new Lookup(low, hash, key.toByteArray());
  }

  public Iterator<@Nullable Object[]> listAllRows() {
    return new Lookup(0, Integer.MAX_VALUE, null);
  }

  private static int readHash(ByteBuffer block, int offset) {
    return block.getInt(offset + EntryBuffer.HEADER_BYTES) ^ Integer.MIN_VALUE;
  }

  private final class Lookup implements Iterator<@Nullable Object[]> {
    private final int hash;

    /** Null for all rows. */
    private final byte @Nullable [] searchedKey;

    private int nextBlockIndex;
    private ByteBuffer block = ByteBuffer.allocate(0);
    private int offset;

    Lookup(int firstBlockIndex, int hash, byte @Nullable [] searchedKey) {
      nextBlockIndex = firstBlockIndex;
      this.hash = hash;
      this.searchedKey = searchedKey;
    }

    @Override
    public boolean hasNext() {
      while (true) {
        if (offset == block.limit()) {
          if (nextBlockIndex == blocks.getBlockCount() || firstHashes[nextBlockIndex] > hash) {
            return false;
          }
          block = blocks.readBlock(nextBlockIndex++);
          offset = 0;
        }
        int recordHash = readHash(block, offset);
        if (recordHash > hash) {
          return false;
        }
        if (searchedKey == null || (recordHash == hash && hasKey(searchedKey))) {
          return true;
        }
        offset += EntryBuffer.getRecordBytes(block, offset);
      }
    }

    private boolean hasKey(byte[] expected) {
      int start = block.arrayOffset() + offset + EntryBuffer.HEADER_BYTES;
      return Arrays.equals(
          block.array(),
          start + Integer.BYTES,
          start + block.getInt(offset),
          expected,
          0,
          expected.length);
    }

    @Override
    public @Nullable Object[] next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      int valueOffset = offset + EntryBuffer.HEADER_BYTES + block.getInt(offset);
      offset += EntryBuffer.getRecordBytes(block, offset);
      return serializer.readRow(
          new BinaryReader(block.array(), block.arrayOffset() + valueOffset, offset - valueOffset));
    }
  }
}
