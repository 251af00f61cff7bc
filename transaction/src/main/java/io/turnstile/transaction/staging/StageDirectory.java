package io.turnstile.transaction.staging;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.snapshot.Keys;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All stages, stored under one key. Published stages are in commit order. Usually empty. */
public record StageDirectory(List<Stage> stages) {
  static final long RELATION_ID = -1;
  public static final byte[] KEY = KeyLayout.startKey(RELATION_ID).toByteArray();
  public static final StageDirectory EMPTY = new StageDirectory(List.of());
  private static final int FORMAT_VERSION = 1;
  private static final Codec<StageDirectory> BODY_CODEC = Codec.derive(StageDirectory.class);

  public static StageDirectory decode(byte @Nullable [] value) {
    if (value == null) {
      return EMPTY;
    }
    var reader = new BinaryReader(value);
    int version = reader.readUnsignedByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          "the stage directory has formatVersion=" + version + "; expected " + FORMAT_VERSION);
    }
    return BODY_CODEC.read(reader);
  }

  public Mutation toMutation() {
    if (stages.isEmpty()) {
      return new Mutation(Mutation.Kind.DELETE, KEY, Keys.EMPTY_VALUE);
    }
    var writer = new BinaryWriter(64);
    writer.writeByte(FORMAT_VERSION);
    BODY_CODEC.write(this, writer);
    return new Mutation(Mutation.Kind.PUT, KEY, writer.toByteArray());
  }

  public Optional<Stage> findStage(long stageId) {
    return stages.stream().filter(stage -> stage.stageId() == stageId).findFirst();
  }

  public List<Stage> findPublishedStages(long relationId) {
    return stages.stream()
        .filter(stage -> stage.relationId() == relationId && stage.state() == Stage.State.PUBLISHED)
        .toList();
  }

  /** Returns the stored states of the caller's stages, or throws if one is no longer open. */
  public List<Stage> requireOpenStages(Set<Long> stageIds) {
    Set<Long> requiredIds = Set.copyOf(stageIds);
    List<Stage> openStages =
        stages.stream()
            .filter(
                stage -> stage.state() == Stage.State.OPEN && requiredIds.contains(stage.stageId()))
            .toList();
    if (openStages.size() < requiredIds.size()) {
      throw new TransactionException(
          TransactionException.Reason.CONFLICT,
          "could not serialize access: a concurrent transaction changed data that a bulk"
              + " write had read or written");
    }
    return openStages;
  }

  /** Adds {@code lastStages}, or moves them, to the end. */
  public StageDirectory withLast(List<Stage> lastStages) {
    Map<Long, Stage> stagesById = indexById(lastStages);
    return new StageDirectory(
        Stream.concat(
                stages.stream().filter(stage -> !stagesById.containsKey(stage.stageId())),
                lastStages.stream())
            .toList());
  }

  /** Replaces the stages with the same IDs, keeping their ranks. */
  public StageDirectory withReplaced(List<Stage> replacements) {
    Map<Long, Stage> stagesById = indexById(replacements);
    return new StageDirectory(
        stages.stream().map(old -> stagesById.getOrDefault(old.stageId(), old)).toList());
  }

  StageDirectory without(long stageId) {
    return new StageDirectory(stages.stream().filter(stage -> stage.stageId() != stageId).toList());
  }

  static Map<Long, Stage> indexById(List<Stage> indexedStages) {
    return indexedStages.stream()
        .collect(Collectors.toMap(Stage::stageId, stage -> stage, (_, last) -> last));
  }
}
