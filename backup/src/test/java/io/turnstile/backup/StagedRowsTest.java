package io.turnstile.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.backup.StagedRows.Change;
import io.turnstile.log.KeyLayout;
import io.turnstile.runtime.BinaryWriter;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StagedRowsTest {
  @Test
  void countsTheLastChangeOfEachKey() {
    var rows = new StagedRows(1 << 20);
    changeRows(rows, 1000, Change.DELETION);
    changeRows(rows, 600, Change.WRITE);
    changeRows(rows, 100, Change.NONE);
    changeRows(rows, 10, Change.WRITE);

    assertThat(rows.getRowCount(Change.WRITE)).isEqualTo(510);
    assertThat(rows.getRowCount(Change.DELETION)).isEqualTo(400);
  }

  @Test
  void laterStageReplacesTheChangesOfItsKeys() {
    var earlier = new StagedRows(1 << 20);
    var later = new StagedRows(1 << 20);
    changeRows(earlier, 1000, Change.WRITE);
    changeRows(later, 300, Change.DELETION);
    changeRows(later, 100, Change.NONE);

    StagedRows rows = earlier.addChanges(later);
    assertThat(rows.getRowCount(Change.WRITE)).isEqualTo(800);
    assertThat(rows.getRowCount(Change.DELETION)).isEqualTo(200);
  }

  @Test
  void countsEachKeyOnceBeyondItsMemoryLimit() {
    var rows = new StagedRows(1024);
    changeRows(rows, 1000, Change.WRITE);
    assertThat(rows.getRowCount(Change.WRITE)).isEqualTo(1000);

    changeRows(rows, 1000, Change.WRITE);
    assertThat(rows.getRowCount(Change.WRITE)).isEqualTo(1000);

    var later = new StagedRows(1024);
    changeRows(later, 100_000, Change.WRITE);
    changeRows(later, 700, Change.DELETION);
    rows = rows.addChanges(later);
    assertThat(rows.getRowCount(Change.WRITE)).isEqualTo(99_300);
    assertThat(rows.getRowCount(Change.DELETION)).isEqualTo(700);
  }

  @Test
  void countsDistinctKeysWithoutATemporaryDirectory(@TempDir Path directory) {
    var rows = new StagedRows(1024, directory.resolve("missing"));
    changeRows(rows, 1000, Change.WRITE);
    assertThat(rows.getRowCount(Change.WRITE)).isEqualTo(1000);
  }

  private static void changeRows(StagedRows rows, int rowCount, Change change) {
    for (int id = 0; id < rowCount; id++) {
      BinaryWriter key = KeyLayout.startKey(-4);
      KeyLayout.writeBytes(key, ByteBuffer.allocate(Integer.BYTES).putInt(id).array());
      rows.setChange(key.toByteArray(), change);
    }
  }
}
