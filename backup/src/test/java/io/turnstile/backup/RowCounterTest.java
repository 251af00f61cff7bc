package io.turnstile.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transaction.staging.Stage;
import io.turnstile.transaction.staging.StageDirectory;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RowCounterTest {
  private static final long RELATION_ID = 100_000;

  @Test
  void countsTheStagedRowsOfVersion1Once(@TempDir Path directory) {
    var counter = new RowCounter(new LogArchive(new SystemDisk(), directory));
    var stage =
        new Stage(-4, RELATION_ID, Stage.State.PUBLISHED, new Stage.Owner(1, LogPosition.ZERO), 0);
    byte[] stagedKey = KeyLayout.startKey(RELATION_ID).toByteArray();
    byte[] entryKey = stage.getEntryKey(stagedKey);
    var entryDeletion = new Mutation(Mutation.Kind.DELETE, entryKey, Keys.EMPTY_VALUE);

    assertThat(countWrittenRows(counter, createPut(entryKey))).isZero();
    assertThat(countWrittenRows(counter, new StageDirectory(List.of(stage)).toMutation())).isOne();
    assertThat(countWrittenRows(counter, createPut(stagedKey))).as("the move").isZero();

    // Users' writes while the stage is published.
    assertThat(countWrittenRows(counter, createPut(KeyLayout.getSuccessor(stagedKey)))).isOne();
    assertThat(countWrittenRows(counter, createPut(stagedKey), entryDeletion)).isOne();
    assertThat(countWrittenRows(counter, createPut(stagedKey))).isOne();
  }

  private static Mutation createPut(byte[] key) {
    return new Mutation(Mutation.Kind.PUT, key, new byte[] {1});
  }

  private static long countWrittenRows(RowCounter counter, Mutation... mutations) {
    var commit = new LogRecord.Commit(new LogKey(1, 1, LogPosition.ZERO), List.of(mutations));
    return counter.countVersion1Rows(commit, 1).values().stream()
        .mapToLong(counts -> counts.writtenRowCount)
        .sum();
  }
}
