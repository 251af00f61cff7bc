package io.turnstile.snapshot.source;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.Membership;
import io.turnstile.snapshot.CopyContext;
import io.turnstile.snapshot.SnapshotProtocol;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the log that registered joiners have yet to store, beyond {@code --log-retention}, so that
 * a joiner that is down for hours resumes its copy. The pins end when the disk is low.
 */
final class JoinerLogPins {
  private record Entry(ChangeLog.Pin pin, long lastRequestNanos) {}

  private static final Logger logger = LoggerFactory.getLogger(JoinerLogPins.class);

  /** A joiner that has been silent for this long is assumed not to return. */
  private static final Duration MAX_SILENCE = Duration.ofDays(1);

  private final CopyContext context;
  private final Map<Integer, Entry> entries = new TreeMap<>();

  JoinerLogPins(CopyContext context) {
    this.context = context;
  }

  void retainLog(SnapshotProtocol.RetentionRequest request) {
    if (context.isDiskSpaceLow()) {
      return;
    }
    Entry replaced =
        entries.put(
            request.nodeId(),
            new Entry(
                context.changeLog().createRevocablePin(request.position()),
                context.transfer().getNowNanos()));
    if (replaced != null) {
      replaced.pin().cancel();
    }
  }

  void cancelExpiredPins() {
    if (entries.isEmpty()) {
      return;
    }
    boolean isDiskSpaceLow = context.isDiskSpaceLow();
    if (isDiskSpaceLow) {
      logger.warn("Disk space is low; the log is no longer kept for nodeIds={}", entries.keySet());
    }
    for (Map.Entry<Integer, Entry> entry : new TreeMap<>(entries).entrySet()) {
      if (isDiskSpaceLow
          || hasFinishedOrLeft(entry.getKey())
          || context.transfer().hasElapsed(MAX_SILENCE, entry.getValue().lastRequestNanos())) {
        entry.getValue().pin().cancel();
        entries.remove(entry.getKey());
      }
    }
  }

  /** A wiped node gets the requests for the member that it was, before it has a view. */
  private boolean hasFinishedOrLeft(int nodeId) {
    Membership membership = context.membershipView().getMembership().orElse(null);
    return membership != null
        && membership
            .findMember(nodeId)
            .map(member -> !member.hasUnfinishedJoin())
            .orElse(nodeId < membership.nextNodeId());
  }
}
