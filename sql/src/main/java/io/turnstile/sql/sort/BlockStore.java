package io.turnstile.sql.sort;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A list of blocks, of which the first are on the heap and the others in a temporary file. */
final class BlockStore {
  /** An offset, and the caller's own index of the blocks, each with spare capacity. */
  private static final int INDEX_BYTES_PER_BLOCK = 2 * (Long.BYTES + Integer.BYTES);

  private final Workspace workspace;
  private final List<byte[]> residentBlocks = new ArrayList<>();
  private final BlockFile file;
  private long residentBytes;

  /** The offset of each block in the file, and then the file's size. */
  private long[] offsets = new long[16];

  private int fileBlockCount;

  BlockStore(Workspace workspace) {
    this.workspace = workspace;
    file = new BlockFile(workspace.getLimits().files());
    workspace.addCloser(file::close);
  }

  int getBlockCount() {
    return residentBlocks.size() + fileBlockCount;
  }

  void addBlock(ByteBuffer block) {
    int sizeBytes = block.remaining();
    workspace.reserveBytes(INDEX_BYTES_PER_BLOCK);
    if (fileBlockCount == 0
        && !workspace.getLimits().exceedsOperatorLimit(residentBytes + sizeBytes)) {
      workspace.reserveBytes(sizeBytes);
      residentBytes += sizeBytes;
      residentBlocks.add(new byte[sizeBytes]);
      block.get(residentBlocks.getLast());
      return;
    }
    file.appendBlock(block);
    workspace.countFileBytes(sizeBytes);
    if (++fileBlockCount == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    offsets[fileBlockCount] = file.getSizeBytes();
  }

  ByteBuffer readBlock(int blockIndex) {
    int index = blockIndex - residentBlocks.size();
    return index < 0
        ? ByteBuffer.wrap(residentBlocks.get(blockIndex))
        : file.readBlock(
            offsets[index], (int) (offsets[index + 1] - offsets[index]) - BlockFile.HEADER_BYTES);
  }
}
