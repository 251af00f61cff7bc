package io.turnstile.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.log.Batch;
import io.turnstile.log.BatchBuilder;
import io.turnstile.log.Cursor;
import io.turnstile.log.KeyLayout;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Mutation;
import io.turnstile.log.RowChanges;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.sequencer.protocol.CommitProtocol.Request;
import io.turnstile.sequencer.protocol.EncodedWrites;
import io.turnstile.sequencer.protocol.KeyHashes;
import io.turnstile.sequencer.protocol.LockEpoch;
import io.turnstile.sequencer.protocol.Operation;
import io.turnstile.sequencer.protocol.ReadFootprint;
import io.turnstile.sequencer.protocol.StagedWrites;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class EncodedWritesTest {
  private static final Cursor CURSOR = Cursor.createInitial(new UUID(1, 1));
  private static final LogKey LOG_KEY = new LogKey(7, 3, new LogPosition(300));

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void copiedWritesGiveTheSameBatchAsEncodedRecords() {
    var builder = new BatchBuilder();
    for (int batchIndex = 0; batchIndex < 200; batchIndex++) {
      List<LogRecord> records = new ArrayList<>();
      for (int count = random.nextInt(1, 5); count > 0; count--) {
        List<Mutation> mutations = createMutations();
        records.add(new LogRecord.Commit(LOG_KEY, "zoë", mutations));
        EncodedWrites writes = decodeWrites(encodeRequest(mutations));
        builder.addCommit(LOG_KEY, "zoë", writes.size(), writes.getLogBytes(), RowChanges.NONE);
        assertThat(writes).usingRecursiveFieldByFieldElementComparator().isEqualTo(mutations);
        for (int i = 0; i < mutations.size(); i++) {
          byte[] key = mutations.get(i).key();
          assertThat(writes.getKeyHashes()[i]).isEqualTo(KeyHashes.hashKey(key));
          assertThat(writes.getPartitionHash(i)).isEqualTo((int) KeyLayout.hashPartition(key));
          assertThat(writes.getRelationHash(i)).isEqualTo((int) KeyHashes.hashRelation(key));
        }
      }

      assertThat(builder.buildAndClear(2, CURSOR, 0).getBytes())
          .isEqualTo(Batch.create(2, CURSOR, records).getBytes());
    }
  }

  @Test
  void acceptsOnlyWritesThatEveryNodeCanDecode() {
    int rejectedCount = 0;
    for (int i = 0; i < 5000; i++) {
      byte[] request = encodeRequest(List.of(createMutation(4), createMutation(4)));
      request[random.nextInt(request.length)] = (byte) random.nextInt(256);
      Operation operation;
      try {
        operation = Request.CODEC.decode(request).operation();
      } catch (MalformedDataException _) {
        rejectedCount++;
        continue;
      }
      if (operation instanceof Operation.Commit commit) {
        var writes = EncodedWrites.of(commit.mutations());
        var builder = new BatchBuilder();
        builder.addCommit(LOG_KEY, "zoë", writes.size(), writes.getLogBytes(), RowChanges.NONE);
        builder.addRecord(new LogRecord.TermStart(2, 1));
        assertThat(builder.buildAndClear(2, CURSOR, 0).decodeRecords().getLast())
            .isEqualTo(new LogRecord.TermStart(2, 1));
      }
    }
    assertThat(rejectedCount).isPositive();
    assertThatThrownBy(() -> Request.CODEC.decode(new byte[] {1, 1}))
        .isInstanceOf(MalformedDataException.class);
  }

  private List<Mutation> createMutations() {
    List<Mutation> mutations = new ArrayList<>();
    for (int count = random.nextInt(6); count > 0; count--) {
      mutations.add(createMutation(random.nextBoolean() ? 130 : 17_000));
    }
    return mutations;
  }

  private Mutation createMutation(int maxLength) {
    byte[] key = new byte[random.nextInt(maxLength)];
    byte[] value = new byte[random.nextInt(maxLength)];
    random.nextBytes(key);
    random.nextBytes(value);
    return new Mutation(Mutation.Kind.values()[random.nextInt(3)], key, value);
  }

  private static byte[] encodeRequest(List<Mutation> mutations) {
    var reads = new ReadFootprint(5, new KeyHashes(new long[] {9}), List.of());
    return Request.CODEC.encode(
        new Request(
            1,
            new Operation.Commit(
                7,
                "zoë",
                reads,
                mutations,
                Operation.LockPolicy.CONFLICTING_WRITES,
                false,
                List.of(),
                KeyHashes.NONE,
                Optional.of(new LockEpoch(3, 2, 1)),
                StagedWrites.NONE,
                RowChanges.NONE)));
  }

  private static EncodedWrites decodeWrites(byte[] request) {
    return (EncodedWrites)
        ((Operation.Commit) Request.CODEC.decode(request).operation()).mutations();
  }
}
