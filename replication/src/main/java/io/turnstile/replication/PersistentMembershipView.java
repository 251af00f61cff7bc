package io.turnstile.replication;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.Registration;
import io.turnstile.runtime.StateFile;
import io.turnstile.transport.Address;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest of three views: the one in its own file, the one in the change log, which survives a
 * crash with the log's end, and those that peers or callers offer. The log overrides a view that it
 * contradicts. It opens the {@link io.turnstile.runtime.VersionGate}, and ignores a view whose
 * cluster version that refuses.
 */
public final class PersistentMembershipView implements MembershipView {
  private static final Logger logger = LoggerFactory.getLogger(PersistentMembershipView.class);
  private static final int FORMAT_VERSION = 1;
  private static final int QUERIED_MEMBER_COUNT = 3;

  /** A larger view is fetched from one of the queried nodes, at the cost of a round trip. */
  private static final int MAX_UNREQUESTED_MEMBER_COUNT = 32;

  private static final Duration DESCRIBE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration PERSIST_DELAY = Duration.ofSeconds(1);

  /** A view without its members, from which a peer can tell whether its own is newer. */
  private record Summary(
      UUID clusterId, long term, LogPosition position, List<NodeDescriptor> moves) {
    static Summary of(Membership view) {
      return new Summary(view.clusterId(), view.term(), view.position(), view.listMoves());
    }

    boolean isOlderThan(Summary other) {
      return Membership.isNewer(other.term, other.position, term, position);
    }
  }

  private record Query(Optional<Summary> known, boolean acceptsLargeView) {
    boolean shouldReceive(Membership view) {
      return known.map(summary -> summary.isOlderThan(Summary.of(view))).orElse(true)
          && (acceptsLargeView || view.members().size() <= MAX_UNREQUESTED_MEMBER_COUNT);
    }
  }

  /**
   * Nodes ask often during an election, when few views change.
   *
   * @param newerView present if {@link Query#shouldReceive} holds
   */
  private record Description(Optional<Summary> known, Optional<Membership> newerView) {}

  private static final RpcMethod<Query, Description> DESCRIBE =
      RpcMethod.of("membership.describe", TrafficClass.CONTROL, Query.class, Description.class);

  private final Environment environment;
  private final Network network;
  private final ChangeLog changeLog;
  private final StateFile<Membership> file;
  private final List<Address> seeds;
  private final EventLoop eventLoop;
  private final List<Consumer<Membership>> listeners = new CopyOnWriteArrayList<>();
  private final Object fileLock = new Object();

  /** Replaced under this object's lock. */
  private volatile Optional<Membership> current = Optional.empty();

  /** The change log's view that {@code current} includes. */
  private volatile Optional<Membership> mergedLogView = Optional.empty();

  /** The term of the last view that was reported as contradicted. Guarded by this object's lock. */
  private long contradictedTerm;

  /** Guarded by {@code fileLock}. */
  private @Nullable Membership persisted;

  private PersistentMembershipView(
      Environment environment,
      Network network,
      ChangeLog changeLog,
      Path path,
      List<Address> seeds) {
    this.environment = environment;
    this.network = network;
    this.changeLog = changeLog;
    this.seeds = seeds.stream().distinct().toList();
    file =
        new StateFile<>(
            environment.getDisk(), path, FORMAT_VERSION, Codec.derive(Membership.class));
    eventLoop = environment.createEventLoop("membership");
  }

  /**
   * Loads the view from the file {@code path} and from {@code changeLog}, and serves it. Blocks.
   */
  public static PersistentMembershipView open(
      Environment environment,
      Network network,
      ChangeLog changeLog,
      Path path,
      List<Address> seeds) {
    var view = new PersistentMembershipView(environment, network, changeLog, path, seeds);
    try {
      view.current = view.file.read().filter(view::tryAdmitVersion);
      view.current.ifPresent(view::activateVersion);
    } catch (MalformedDataException e) {
      logger.warn("Ignoring the stored membership view: {}", e.getMessage());
    }
    var _ =
        changeLog.addListener(
            batch -> {
              if (batch.hasControlRecords()) {
                view.mergeFromLog();
              }
            });
    network.register(DESCRIBE, view.eventLoop, view::describe);
    return view;
  }

  @Override
  public Optional<Membership> getMembership() {
    mergeFromLog();
    return current;
  }

  /** A log that has had no view since its reset starts from the stored one. */
  @Override
  public Optional<Membership> getCommittedMembership() {
    Optional<Membership> known = getMembership();
    List<NodeDescriptor> moves = known.map(Membership::listMoves).orElse(List.of());
    return changeLog
        .getLatestMembership()
        .map(view -> view.withMoves(moves))
        .or(() -> known.filter(view -> !view.position().isAfter(getLogEnd())));
  }

  @Override
  public boolean isContradictedByLog(Membership hint) {
    // Read first, so that the log's view is at least as new as logEnd.
    LogPosition logEnd = getLogEnd();
    return changeLog
        .getLatestMembership()
        .filter(view -> view.contradicts(hint, logEnd))
        .isPresent();
  }

  @Override
  public void offer(Membership membership) {
    mergeFromLog();
    if (isOtherCluster(membership.clusterId())) {
      throw new IllegalArgumentException(
          "the offered view has clusterId="
              + membership.clusterId()
              + "; expected "
              + current.orElseThrow().clusterId());
    }
    if (mergeView(membership)) {
      persistIfPossible();
    }
  }

  @Override
  public CompletableFuture<Boolean> refresh() {
    var refresh = new Refresh();
    eventLoop.execute(refresh::start);
    return refresh.result;
  }

  @Override
  public CompletableFuture<Boolean> refreshFrom(Address address) {
    var refresh = new Refresh();
    eventLoop.execute(() -> refresh.query(address, /* acceptsLargeView= */ true));
    return refresh.result;
  }

  @Override
  public Registration addListener(Consumer<Membership> listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  private CompletableFuture<Description> describe(Query query) {
    var _ = query.known().map(this::mergeMoves);
    Optional<Membership> known = getMembership();
    return CompletableFuture.completedFuture(
        new Description(known.map(Summary::of), known.filter(query::shouldReceive)));
  }

  /** Returns whether the moves in {@code summary} changed the view. */
  private boolean mergeMoves(Summary summary) {
    return !summary.moves().isEmpty()
        && getMembership().map(known -> mergeView(known.withMoves(summary.moves()))).orElse(false);
  }

  private LogPosition getLogEnd() {
    return changeLog.getBounds().map(bounds -> bounds.end().position()).orElse(LogPosition.ZERO);
  }

  /** Returns the log's view if the log has come to contradict the hint in {@code current}. */
  private Optional<Membership> findCorrection() {
    Membership known = current.orElse(null);
    return changeLog
        .getLatestMembership()
        .filter(view -> known != null && known.isNewerThan(view) && isContradictedByLog(known));
  }

  private void mergeFromLog() {
    Optional<Membership> logView = changeLog.getLatestMembership();
    if (!logView.equals(mergedLogView) || findCorrection().isPresent()) {
      logView.ifPresent(this::mergeView);
      mergedLogView = logView;
    }
  }

  /** Returns whether {@code membership} changed the view. */
  private boolean mergeView(Membership membership) {
    synchronized (this) {
      if (isOtherCluster(membership.clusterId())) {
        return false;
      }
      if (isContradictedByLog(membership)) {
        if (membership.term() != contradictedTerm) {
          contradictedTerm = membership.term();
          logger.error(
              "Ignoring the view of sequencerNodeId={} at position={} in term={}: it contradicts this node's committed log, so that sequencer runs on an old disk",
              membership.sequencerNodeId(),
              membership.position(),
              membership.term());
        }
        return false;
      }
      if (!tryAdmitVersion(membership)) {
        return false;
      }
      Membership merged =
          findCorrection()
              .or(() -> current)
              .map(known -> known.merge(membership))
              .orElse(membership);
      if (current.equals(Optional.of(merged))) {
        return false;
      }
      activateVersion(merged);
      current = Optional.of(merged);
      eventLoop.execute(() -> listeners.forEach(listener -> listener.accept(merged)));
    }
    var _ = eventLoop.schedule(PERSIST_DELAY, this::persistIfPossible);
    return true;
  }

  private boolean tryAdmitVersion(Membership view) {
    return environment.getVersionGate().tryAdmitVersion(view.clusterVersion());
  }

  private void activateVersion(Membership view) {
    environment.getVersionGate().activateVersion(view.clusterVersion());
  }

  private boolean isOtherCluster(UUID clusterId) {
    return current.filter(known -> !known.clusterId().equals(clusterId)).isPresent();
  }

  private void persist() {
    synchronized (fileLock) {
      Membership membership = current.orElseThrow();
      if (!membership.equals(persisted)) {
        file.write(membership);
        persisted = membership;
      }
    }
  }

  private void persistIfPossible() {
    try {
      persist();
    } catch (UncheckedIOException e) {
      logger.warn("Cannot store the membership view in path={}: {}", file.path(), e.getMessage());
    }
  }

  /** One call of {@link #refresh}, confined to the event loop. */
  private final class Refresh {
    final CompletableFuture<Boolean> result = new CompletableFuture<>();

    /** The nodes that have reported a view without sending it. */
    final SequencedMap<Address, Summary> reportedViews = new LinkedHashMap<>();

    int pendingCount;
    boolean isFetching;
    boolean hasView;

    void start() {
      List<Address> members =
          getMembership().map(Membership::members).orElse(List.of()).stream()
              .map(Member::getPeerAddress)
              .filter(address -> !seeds.contains(address))
              .collect(Collectors.toCollection(ArrayList::new));
      Collections.shuffle(members, environment.getRandom());
      Stream.concat(seeds.stream(), members.stream().limit(QUERIED_MEMBER_COUNT))
          .forEach(address -> query(address, /* acceptsLargeView= */ false));
      completeIfAllAnswered();
    }

    void query(Address address, boolean acceptsLargeView) {
      pendingCount++;
      isFetching |= acceptsLargeView;
      var query = new Query(getMembership().map(Summary::of), acceptsLargeView);
      eventLoop.onCompletion(
          network.call(address, DESCRIBE, query, DESCRIBE_TIMEOUT),
          description -> {
            description
                .known()
                .filter(summary -> !isOtherCluster(summary.clusterId()))
                .ifPresent(
                    summary -> {
                      handleView(summary, description.newerView());
                      if (!acceptsLargeView && description.newerView().isEmpty()) {
                        reportedViews.put(address, summary);
                      }
                    });
            countAnswer(query);
          },
          _ -> countAnswer(query));
    }

    void handleView(Summary summary, Optional<Membership> newerView) {
      hasView = true;
      if (newerView.isPresent() ? mergeView(newerView.get()) : mergeMoves(summary)) {
        result.complete(true);
      }
    }

    void countAnswer(Query query) {
      pendingCount--;
      isFetching &= !query.acceptsLargeView();
      getMembership()
          .map(Summary::of)
          .ifPresent(known -> reportedViews.values().removeIf(other -> !known.isOlderThan(other)));
      if (!isFetching && !reportedViews.isEmpty()) {
        query(reportedViews.pollFirstEntry().getKey(), /* acceptsLargeView= */ true);
      }
      completeIfAllAnswered();
    }

    void completeIfAllAnswered() {
      if (pendingCount == 0) {
        result.complete(hasView);
      }
    }
  }
}
