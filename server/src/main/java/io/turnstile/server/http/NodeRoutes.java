package io.turnstile.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.turnstile.changefeed.slot.SlotMonitor;
import io.turnstile.consensus.recovery.InDoubtAction;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.server.NodeCore;
import io.turnstile.server.StatusService;
import io.turnstile.server.UpgradeStatus;
import io.turnstile.server.WriteStatistics;
import io.turnstile.server.backup.ArchiveMonitor;
import io.turnstile.server.backup.RemovalGuard;
import io.turnstile.server.http.Route.Access;
import io.turnstile.server.security.NodeSecrets;
import io.turnstile.server.verify.VerifyService;
import io.turnstile.snapshot.CopyLimits;
import io.turnstile.sql.activity.SessionPeers;
import io.turnstile.sql.session.SessionRegistry;
import io.turnstile.subscriber.SubscriptionService;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** The HTTP endpoints of a node. */
public record NodeRoutes(
    NodeCore core,
    StatusService statusService,
    VerifyService verifyService,
    WriteStatistics writeStatistics,
    ArchiveMonitor archives,
    SlotMonitor replicationSlots,
    SubscriptionService subscriptions,
    RemovalGuard removalGuard,
    Optional<NodeSecrets> secrets,
    IntSupplier sqlConnectionCount,
    SessionRegistry sessions,
    Runnable onReadinessCheck) {
  private static final int LISTED_STATEMENT_COUNT = 20;
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(60);

  /** The body of {@code POST /verify}; see {@link VerifyService.Request}. */
  public record VerifyRequest(
      long timeoutMillis,
      @Nullable Boolean disputedKeysOnly,
      @Nullable Integer keepNodeId,
      @Nullable Boolean skipIndexes) {}

  /** The body of {@code POST /remove}, and its response. */
  public record RemoveRequest(int nodeId) {}

  /** The body of {@code POST /copy-rate}, and its response. Null means no limit. */
  public record CopyRate(@Nullable Long maxBytesPerSecond) {}

  /**
   * The body of {@code POST /confirm-move}.
   *
   * @param confirmedNodeIds the nodes that the same command has confirmed; the response adds one
   */
  public record MoveConfirmation(List<Integer> confirmedNodeIds) {}

  /** The response of {@code POST /confirm-disks}. It has no IDs if the cluster had a sequencer. */
  public record ConfirmedDisks(List<Integer> confirmedNodeIds) {}

  /** The response of {@code POST /discard-old-data}. */
  public record DiscardedShards(List<Integer> shardIndexes) {}

  /** The body of {@code POST /recover}. Without a position, the node only returns the plan. */
  public record RecoverRequest(
      @Nullable Long acceptedPosition,
      @Nullable InDoubtAction inDoubt,
      @Nullable Boolean skipTableCheck) {}

  /** The body of {@code POST /finalize-upgrade}, and its response. */
  public record FinalizeRequest(int clusterVersion) {}

  Map<String, Route> createRoutes() {
    var routes = new HashMap<String, Route>();
    routes.put(
        "/livez",
        Route.createImmediate(
            Access.PUBLIC, () -> Response.createText(HttpResponseStatus.OK, "ok")));
    routes.put("/readyz", Route.createImmediate(Access.PUBLIC, this::checkReadiness));
    routes.put(
        "/readyz/non-sequencer",
        Route.createImmediate(Access.PUBLIC, this::checkNonSequencerReadiness));
    routes.put(
        "/status",
        Route.createImmediate(
            Access.USER,
            () -> Response.createJson(statusService.getStatus(/* includesMembers= */ true))));
    routes.put(
        "/cluster",
        new Route(
            Access.USER,
            _ -> statusService.collectClusterStatus().thenApply(Response::createJson)));
    routes.put(
        "/upgrade",
        new Route(Access.USER, _ -> collectUpgradeStatus().thenApply(Response::createJson)));
    routes.put(
        "/archives",
        Route.createImmediate(Access.USER, () -> Response.createJson(archives.getRetainedLog())));
    routes.put(
        "/replication-slots",
        Route.createImmediate(
            Access.USER, () -> Response.createJson(replicationSlots.measureLags())));
    routes.put(
        "/statements",
        new Route(
            Access.ADMIN_READ,
            _ ->
                sessions
                    .collectStatements(
                        new SessionPeers.StatementRequest(LISTED_STATEMENT_COUNT, false), _ -> {})
                    .thenApply(Response::createJson)));
    routes.put("/metrics", Route.createImmediate(Access.USER, this::renderMetrics));
    routes.put("/prometheus-targets", Route.createImmediate(Access.USER, this::listScrapeTargets));
    routes.put("/", createResourceRoute("dashboard.html", "text/html"));
    routes.put("/dashboard.js", createResourceRoute("dashboard.js", "text/javascript"));
    routes.put("/dashboard.css", createResourceRoute("dashboard.css", "text/css"));
    routes.put("/verify", createAdminRoute(VerifyRequest.class, this::verifyCluster));
    routes.put("/copy-rate", createAdminRoute(CopyRate.class, this::setCopyRate));
    routes.put("/remove", createAdminRoute(RemoveRequest.class, this::removeNode));
    routes.put("/confirm-move", createAdminRoute(MoveConfirmation.class, this::confirmMove));
    routes.put(
        "/confirm-disks",
        new Route(
            Access.ADMIN,
            _ ->
                core.getConsensus()
                    .confirmDisks()
                    .thenApply(nodeIds -> Response.createJson(new ConfirmedDisks(nodeIds)))));
    routes.put(
        "/discard-old-data",
        new Route(
            Access.ADMIN,
            _ ->
                core.getLifecycle()
                    .discardOldData()
                    .thenApply(indexes -> Response.createJson(new DiscardedShards(indexes)))));
    routes.put("/recover", createAdminRoute(RecoverRequest.class, this::recoverCluster));
    routes.put("/finalize-upgrade", createAdminRoute(FinalizeRequest.class, this::finalizeUpgrade));
    return routes;
  }

  private Response checkReadiness() {
    onReadinessCheck.run();
    return statusService
        .findNotReadyReason()
        .map(reason -> Response.createText(HttpResponseStatus.SERVICE_UNAVAILABLE, reason))
        .orElseGet(() -> Response.createText(HttpResponseStatus.OK, "ok"));
  }

  private Response checkNonSequencerReadiness() {
    onReadinessCheck.run();
    return core.getSequencer().isLeading()
        ? Response.createText(HttpResponseStatus.SERVICE_UNAVAILABLE, "this node is the sequencer")
        : checkReadiness();
  }

  /**
   * The format of Prometheus's HTTP service discovery, which keeps its last list after an error.
   */
  private Response listScrapeTargets() {
    return core.getMembershipView()
        .getMembership()
        .map(
            view ->
                view.members().stream()
                    .filter(member -> member.liveness() != Member.Liveness.DISPLACED)
                    .map(member -> member.descriptor().httpAddress().toString())
                    .toList())
        .map(targets -> Response.createJson(List.of(Map.of("targets", targets))))
        .orElseGet(
            () ->
                Response.createText(
                    HttpResponseStatus.SERVICE_UNAVAILABLE, "the node knows no cluster"));
  }

  private Response renderMetrics() {
    return Metrics.render(
        statusService.getStatus(/* includesMembers= */ true),
        core,
        writeStatistics.getTotalLatencyMicros(),
        archives.getLagMillis(),
        replicationSlots.measureLags(),
        subscriptions.getStates(),
        secrets,
        sqlConnectionCount.getAsInt());
  }

  private CompletableFuture<?> verifyCluster(VerifyRequest request) {
    if (request.timeoutMillis() <= 0) {
      throw new IllegalArgumentException(
          "timeoutMillis=" + request.timeoutMillis() + " is not positive");
    }
    checkServing();
    return verifyService.verifyCluster(
        new VerifyService.Request(
            Duration.ofMillis(request.timeoutMillis()),
            Objects.requireNonNullElse(request.disputedKeysOnly(), false),
            Optional.ofNullable(request.keepNodeId()),
            !Objects.requireNonNullElse(request.skipIndexes(), false)));
  }

  private CompletableFuture<?> removeNode(RemoveRequest request) {
    checkServing();
    List<Member> members =
        core.getMembershipView().getMembership().map(Membership::members).orElse(List.of());
    Member member =
        members.stream()
            .filter(candidate -> candidate.nodeId() == request.nodeId())
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "nodeId=" + request.nodeId() + " is not a member"));
    return removalGuard
        .checkRemoval(member, members)
        .thenCompose(
            _ ->
                core.getSequencerClient()
                    .removeNode(request.nodeId())
                    .orTimeout(COMMAND_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS))
        .thenApply(_ -> request);
  }

  private CompletableFuture<?> setCopyRate(CopyRate request) {
    Long rate = request.maxBytesPerSecond();
    if (rate != null && rate < CopyLimits.MIN_BYTES_PER_SECOND) {
      throw new IllegalArgumentException(
          "maxBytesPerSecond=" + rate + " is less than " + CopyLimits.MIN_BYTES_PER_SECOND);
    }
    core.getLifecycle().setMaxCopyRate(rate == null ? OptionalLong.empty() : OptionalLong.of(rate));
    return CompletableFuture.completedFuture(request);
  }

  private CompletableFuture<?> confirmMove(MoveConfirmation request) {
    List<Integer> nodeIds = Objects.requireNonNullElse(request.confirmedNodeIds(), List.of());
    return core.getLifecycle()
        .confirmMove(nodeIds)
        .thenApply(
            nodeId ->
                new MoveConfirmation(Stream.concat(nodeIds.stream(), Stream.of(nodeId)).toList()));
  }

  private CompletableFuture<?> recoverCluster(RecoverRequest request) {
    var consensus = core.getConsensus();
    Long acceptedPosition = request.acceptedPosition();
    boolean shouldVerifyTables = !Objects.requireNonNullElse(request.skipTableCheck(), false);
    return acceptedPosition == null
        ? consensus.planRecovery(shouldVerifyTables)
        : consensus.executeRecovery(
            acceptedPosition, Optional.ofNullable(request.inDoubt()), shouldVerifyTables);
  }

  private CompletableFuture<UpgradeStatus> collectUpgradeStatus() {
    return statusService.collectClusterStatus().thenApply(UpgradeStatus::create);
  }

  private CompletableFuture<?> finalizeUpgrade(FinalizeRequest request) {
    if (request.clusterVersion() < ClusterVersion.FIRST.number()) {
      throw new IllegalArgumentException(
          "clusterVersion=" + request.clusterVersion() + " is less than " + ClusterVersion.FIRST);
    }
    checkServing();
    CompletableFuture<Void> result =
        core.getSequencerClient().finalizeUpgrade(new ClusterVersion(request.clusterVersion()));
    return result
        .orTimeout(COMMAND_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .thenApply(_ -> request);
  }

  private void checkServing() {
    core.getOrigin()
        .getNotServingReason()
        .ifPresent(
            reason -> {
              throw new IllegalStateException("this node is not serving: " + reason);
            });
  }

  private static <T> Route createAdminRoute(
      Class<T> requestType, Function<T, CompletableFuture<?>> handler) {
    return new Route(
        Access.ADMIN,
        body ->
            handler
                .apply(JsonMapper.shared().readValue(body, requestType))
                .thenApply(Response::createJson));
  }

  private static Route createResourceRoute(String name, String mediaType) {
    return Route.createImmediate(
        Access.USER,
        () -> {
          try (InputStream input =
              Objects.requireNonNull(NodeRoutes.class.getResourceAsStream(name))) {
            return new Response(
                HttpResponseStatus.OK, mediaType + "; charset=utf-8", input.readAllBytes());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }
}
