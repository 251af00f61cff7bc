package io.turnstile.server.retention;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;
import io.turnstile.log.RetentionSlot;
import io.turnstile.log.SlotCursor;
import io.turnstile.log.Terms;
import io.turnstile.replication.MembershipView;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import io.turnstile.runtime.message.MessageCodec;
import io.turnstile.sequencer.SequencerClient;
import io.turnstile.sequencer.SlotChange;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The archives that only this node may know, in the file {@code archive-positions}. They pin its
 * log until a current view has decided on them. Thread-safe.
 *
 * <ul>
 *   <li>Those that a release up to 0.3.1 has stored become slots.
 *   <li>One that has reported while this node's view lacked its slot becomes a slot only after a
 *       forced recovery, which may have discarded the slot's creation. Otherwise the log already
 *       orders its creation and any release.
 * </ul>
 */
final class ProvisionalSlots {
  /** Becomes a slot if the current view has at least {@code minRecoveryCount}. */
  private record Entry(UUID archiveId, SlotCursor cursor, long minRecoveryCount) {
    RetentionSlot toSlot() {
      return new RetentionSlot(
          RetentionSlot.getArchiveSlotName(archiveId),
          RetentionSlot.Kind.ARCHIVE,
          RetentionSlot.NO_OWNER,
          cursor);
    }
  }

  private record Version3(List<Entry> entries) {}

  private record Version2Archive(UUID archiveId, long recoveryCount, LogPosition position) {}

  private record Version2(List<Version2Archive> archives, List<Version2Archive> released) {}

  private record Version1Archive(UUID archiveId, LogPosition position) {}

  private record Version1(List<Version1Archive> archives) {}

  private static final Logger logger = LoggerFactory.getLogger(ProvisionalSlots.class);

  private final Path dataDirectory;
  private final StateFile<Version3> file;

  /** Replaced under this object's lock. */
  private volatile List<Entry> entries;

  /** The running or last {@link #startDecision}. Guarded by this object's lock. */
  private CompletableFuture<?> decision = CompletableFuture.allOf();

  ProvisionalSlots(Disk disk, Path dataDirectory) {
    this.dataDirectory = dataDirectory;
    file =
        new StateFile<>(
            disk,
            dataDirectory.resolve("archive-positions"),
            3,
            MessageCodec.derive(Version3.class));
    entries = readEntries();
  }

  /** Returns the slots of the node's view, and the provisional ones that those do not replace. */
  List<RetentionSlot> listSlots(MembershipView membershipView) {
    // Read first, because the view has an import before its entry is removed.
    List<Entry> currentEntries = entries;
    List<RetentionSlot> committed =
        membershipView.getMembership().map(Membership::slots).orElse(List.of());
    Stream<RetentionSlot> provisional =
        currentEntries.stream()
            .filter(
                entry ->
                    entry.minRecoveryCount == 0
                        || RetentionSlot.findSlot(committed, entry.toSlot().name()).isEmpty())
            .map(Entry::toSlot);
    return Stream.concat(committed.stream(), provisional).toList();
  }

  /** Blocks if it stores a new entry. */
  synchronized void recordArchive(UUID archiveId, SlotCursor cursor, Membership view) {
    var added = new Entry(archiveId, cursor, Terms.getRecoveryCount(view.term()) + 1);
    if (RetentionSlot.findSlot(view.slots(), added.toSlot().name()).isEmpty()
        && entries.stream()
            .noneMatch(
                entry ->
                    entry.archiveId.equals(archiveId)
                        && entry.minRecoveryCount == added.minRecoveryCount)) {
      storeEntries(Stream.concat(entries.stream(), Stream.of(added)).toList());
    }
  }

  /** Commits or discards the present entries, unless an earlier call is still doing so. */
  synchronized void startDecision(SequencerClient sequencerClient, EventLoop eventLoop) {
    List<Entry> decided = entries;
    if (decision.isDone() && !decided.isEmpty()) {
      decision =
          sequencerClient
              .changeSlots(List.of())
              .thenCompose(view -> sequencerClient.changeSlots(listImports(decided, view)))
              .thenRunAsync(() -> removeEntries(decided), eventLoop);
    }
  }

  private static List<SlotChange> listImports(List<Entry> decided, Membership view) {
    return decided.stream()
        .filter(entry -> entry.minRecoveryCount <= Terms.getRecoveryCount(view.term()))
        .<SlotChange>map(entry -> new SlotChange.ImportArchive(entry.toSlot().name(), entry.cursor))
        .toList();
  }

  private synchronized void removeEntries(List<Entry> decided) {
    storeEntries(entries.stream().filter(entry -> !decided.contains(entry)).toList());
  }

  private void storeEntries(List<Entry> newEntries) {
    entries = newEntries;
    try {
      if (newEntries.isEmpty()) {
        file.disk().deleteRecursively(file.path());
        file.disk().syncDirectory(dataDirectory);
      } else {
        file.write(new Version3(newEntries));
      }
    } catch (UncheckedIOException e) {
      logger.warn("Cannot update path={}: {}", file.path(), e.toString());
    }
  }

  private List<Entry> readEntries() {
    try {
      return file.readAnyVersion(
              Version3::entries,
              Map.of(1, ProvisionalSlots::readVersion1, 2, ProvisionalSlots::readVersion2))
          .orElse(List.of());
    } catch (MalformedDataException e) {
      logger.warn(
          "The whole log is kept until an archive runs, or 'turnstile log release': {}",
          e.getMessage());
      return List.of(new Entry(RetentionSlot.UNKNOWN_ARCHIVE_ID, SlotCursor.UNKNOWN, 0));
    }
  }

  private static List<Entry> readVersion2(BinaryReader reader) {
    return Codec.derive(Version2.class).read(reader).archives().stream()
        .map(
            archive ->
                new Entry(
                    archive.archiveId(),
                    new SlotCursor(archive.recoveryCount(), archive.position(), Optional.empty()),
                    0))
        .toList();
  }

  /** Those positions can be stale, or belong to a discarded history. */
  private static List<Entry> readVersion1(BinaryReader reader) {
    return Codec.derive(Version1.class).read(reader).archives().stream()
        .map(archive -> new Entry(archive.archiveId(), SlotCursor.UNKNOWN, 0))
        .toList();
  }
}
