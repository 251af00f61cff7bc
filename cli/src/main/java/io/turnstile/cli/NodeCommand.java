package io.turnstile.cli;

import io.turnstile.join.JoinStatus;
import io.turnstile.log.Member.Liveness;
import io.turnstile.membership.identity.OfflineIdentity;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.server.ClusterStatus;
import io.turnstile.server.DataDirectoryLock;
import io.turnstile.server.NodeStatus;
import io.turnstile.server.NodeStatus.MemberStatus;
import io.turnstile.server.backup.RemovalGuard;
import io.turnstile.server.backup.RemovalGuard.MissingLog;
import io.turnstile.server.backup.RetainedLog;
import io.turnstile.server.http.NodeRoutes.ConfirmedDisks;
import io.turnstile.server.http.NodeRoutes.CopyRate;
import io.turnstile.server.http.NodeRoutes.DiscardedShards;
import io.turnstile.server.http.NodeRoutes.MoveConfirmation;
import io.turnstile.server.http.NodeRoutes.RemoveRequest;
import io.turnstile.snapshot.CopyLimits;
import io.turnstile.transport.Address;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** {@code turnstile node}. */
@Command(name = "node", description = "List, remove or move the nodes of a cluster.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class NodeCommand {
  private static final Duration WATCH_INTERVAL = Duration.ofSeconds(1);
  private static final Duration REMOVE_TIMEOUT = Duration.ofSeconds(80);
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(30);
  private static final String CLEAR_SCREEN = "\033[H\033[2J";

  @Spec private CommandSpec spec;

  @Command(
      name = "list",
      description =
          "Show every node, and the progress of joins. Exits with 3 if a node is unreachable.",
      defaultValueProvider = OptionDefaults.class)
  int listNodes(
      @Mixin EndpointOptions endpoints,
      @Option(
              names = "--format",
              defaultValue = "table",
              paramLabel = "table|json",
              description = "Default: table.")
          OutputFormat format,
      @Option(
              names = "--watch",
              fallbackValue = "true",
              description = "Repeat every second until interrupted.")
          boolean shouldWatch)
      throws InterruptedException {
    PrintWriter output = spec.commandLine().getOut();
    try (NodeClient client = endpoints.createClient()) {
      ClusterStatus cluster = fetchClusterStatus(client, endpoints);
      String text = render(cluster, format);
      if (!shouldWatch) {
        output.println(text);
        return cluster.nodes().stream()
                .allMatch(
                    node -> node.status() != null || node.member().liveness() == Liveness.DISPLACED)
            ? ExitCode.SUCCESS
            : ExitCode.CONNECTION_FAILURE;
      }
      // checkError flushes, and is true once the reader of a pipe has exited.
      while (!output.checkError()) {
        output.println(
            format == OutputFormat.TABLE && Ansi.AUTO.enabled() ? CLEAR_SCREEN + text : text);
        Thread.sleep(WATCH_INTERVAL);
        try {
          text = render(fetchClusterStatus(client, endpoints), format);
        } catch (CommandException e) {
          String message = String.valueOf(e.getMessage());
          text =
              format == OutputFormat.JSON
                  ? NodeClient.JSON.writeValueAsString(Map.of("error", message))
                  : "error: " + message;
        }
      }
      return ExitCode.SUCCESS;
    }
  }

  @Command(
      name = "remove",
      description =
          "Remove nodes permanently: each gives up its vote, drains its clients and exits. A removed node comes back only as a new one: see 'rejoin'.",
      defaultValueProvider = OptionDefaults.class)
  void removeNodes(
      @Mixin EndpointOptions endpoints,
      @Parameters(
              arity = "1..*",
              paramLabel = "NODE_ID",
              description = "From 'turnstile node list'.")
          List<Integer> nodeIds)
      throws InterruptedException {
    try (NodeClient client = endpoints.createClient()) {
      Map.Entry<Address, NodeStatus> selected = endpoints.selectStatus(client);
      NodeStatus status = selected.getValue();
      for (int nodeId : nodeIds) {
        if (status.members().stream().noneMatch(member -> member.nodeId() == nodeId)) {
          throw Options.createUsageError(
              "nodeId=" + nodeId + " is not a member; no node was removed");
        }
      }
      // A removed node exits, so another one has to carry out the requests.
      List<Address> remainingEndpoints =
          status.members().stream()
              .filter(
                  member ->
                      member.serving() && !member.leaving() && !nodeIds.contains(member.nodeId()))
              .map(member -> Address.parse(member.httpAddress()))
              .toList();
      Address endpoint =
          nodeIds.contains(status.nodeId())
              ? remainingEndpoints.stream()
                  .filter(address -> client.findStatus(address).isPresent())
                  .findFirst()
                  .orElseThrow(
                      () ->
                          Options.createUsageError(
                              "no serving node would remain; no node was removed"))
              : selected.getKey();
      List<Address> fallbackEndpoints =
          Stream.concat(endpoints.getEndpoints().stream(), remainingEndpoints.stream())
              .filter(address -> !address.equals(endpoint))
              .distinct()
              .toList();
      IntFunction<RemoveRequest> removal =
          nodeId -> removeNode(client, endpoint, fallbackEndpoints, status, nodeId);
      checkUnreadLogRemains(client, status.members(), nodeIds);
      // Voters that are down go first, because a live one may be needed for a majority until then.
      Map<Boolean, List<Integer>> nodeIdsByLiveness =
          status.members().stream()
              .filter(member -> nodeIds.contains(member.nodeId()))
              .collect(
                  Collectors.partitioningBy(
                      member -> member.liveness() == Liveness.LIVE,
                      Collectors.mapping(MemberStatus::nodeId, Collectors.toList())));
      removeAtOnce(removal, nodeIdsByLiveness.getOrDefault(false, List.of()));
      removeAtOnce(removal, nodeIdsByLiveness.getOrDefault(true, List.of()));
    }
  }

  /**
   * A joiner's log begins at its join, so it lacks what a stopped archive or feed has yet to read.
   */
  private static void checkUnreadLogRemains(
      NodeClient client, List<MemberStatus> members, List<Integer> nodeIds)
      throws InterruptedException {
    Map<Boolean, List<MemberStatus>> membersByRemoval =
        members.stream()
            .filter(member -> member.liveness() == Liveness.LIVE)
            .collect(Collectors.partitioningBy(member -> nodeIds.contains(member.nodeId())));
    List<RetainedLog> removedLogs =
        fetchRetainedLogs(client, membersByRemoval.getOrDefault(true, List.of()));
    // The latest, because a node that has missed an archive's last report has an earlier position.
    Map<String, Long> slotPositions = new TreeMap<>();
    for (RetainedLog log : removedLogs) {
      log.listSlotPositions()
          .forEach((slotName, position) -> slotPositions.merge(slotName, position, Math::max));
    }
    if (slotPositions.isEmpty()) {
      return;
    }
    long startPosition =
        removedLogs.stream().mapToLong(RetainedLog::logStartPosition).min().orElseThrow();
    long endPosition =
        removedLogs.stream().mapToLong(RetainedLog::logEndPosition).max().orElseThrow();
    List<MemberStatus> remainingMembers =
        membersByRemoval.getOrDefault(false, List.of()).stream()
            .filter(member -> !member.leaving())
            .toList();
    long deadlineNanos = System.nanoTime() + RemovalGuard.CATCH_UP_TIMEOUT.toNanos();
    while (true) {
      // Evaluated before the requests, because one that times out delays the others' answers.
      boolean canRetry = System.nanoTime() - deadlineNanos < 0;
      List<RetainedLog> remainingLogs = fetchRetainedLogs(client, remainingMembers);
      MissingLog missingLog =
          RemovalGuard.findMissingLog(slotPositions, startPosition, endPosition, remainingLogs)
              .orElse(null);
      if (missingLog == null) {
        return;
      }
      if (!missingLog.hasLaggingCopy() || !canRetry) {
        throw new CommandException(
            ExitCode.FAILURE, missingLog.formatMessage("no node was removed"));
      }
      Thread.sleep(RemovalGuard.CATCH_UP_POLL_INTERVAL);
    }
  }

  /** Omits the members that do not answer, for which the endpoint decides. */
  private static List<RetainedLog> fetchRetainedLogs(
      NodeClient client, List<MemberStatus> members) {
    List<CompletableFuture<Optional<RetainedLog>>> requests =
        members.stream()
            .map(
                member ->
                    CompletableFuture.supplyAsync(
                            () ->
                                client.get(
                                    Address.parse(member.httpAddress()),
                                    "/archives",
                                    RetainedLog.class),
                            Thread::startVirtualThread)
                        .handle((log, _) -> Optional.ofNullable(log)))
            .toList();
    return requests.stream().flatMap(request -> request.join().stream()).toList();
  }

  /**
   * Sends the request to {@code firstEndpoint}, and to the next of {@code fallbackEndpoints}
   * whenever an endpoint exits or stops serving, as after its own removal.
   *
   * @param initialStatus a status in which {@code nodeId} is a member
   */
  private static RemoveRequest removeNode(
      NodeClient client,
      Address firstEndpoint,
      List<Address> fallbackEndpoints,
      NodeStatus initialStatus,
      int nodeId) {
    var request = new RemoveRequest(nodeId);
    Iterator<Address> fallbacks = fallbackEndpoints.iterator();
    Address endpoint = firstEndpoint;
    while (true) {
      try {
        return client.post(endpoint, "/remove", request, RemoveRequest.class, REMOVE_TIMEOUT);
      } catch (CommandException e) {
        if (e.getExitCode() == ExitCode.TIMEOUT) {
          throw e;
        }
        NodeStatus status =
            e.getExitCode() == ExitCode.CONNECTION_FAILURE
                ? null
                : findServingStatus(client, endpoint, initialStatus.clusterId()).orElse(null);
        if (status != null) {
          // A request whose response was lost can have removed the node.
          if (status.appliedPosition() >= initialStatus.committedPosition()
              && status.members().stream().noneMatch(member -> member.nodeId() == nodeId)) {
            return request;
          }
          throw e;
        }
        do {
          if (!fallbacks.hasNext()) {
            throw e;
          }
          endpoint = fallbacks.next();
        } while (findServingStatus(client, endpoint, initialStatus.clusterId()).isEmpty());
      }
    }
  }

  private static Optional<NodeStatus> findServingStatus(
      NodeClient client, Address endpoint, String clusterId) {
    return client
        .findStatus(endpoint)
        .filter(
            status ->
                status.state() == JoinStatus.State.SERVING && status.clusterId().equals(clusterId));
  }

  /** The nodes drain together, and none of them is made a voter in place of another. */
  private void removeAtOnce(IntFunction<RemoveRequest> removeNode, List<Integer> nodeIds) {
    List<CompletableFuture<RemoveRequest>> removals =
        nodeIds.stream()
            .map(
                nodeId ->
                    CompletableFuture.supplyAsync(
                        () -> removeNode.apply(nodeId), Thread::startVirtualThread))
            .toList();
    List<RuntimeException> failures = new ArrayList<>();
    for (CompletableFuture<RemoveRequest> removal : removals) {
      try {
        spec.commandLine().getOut().println("Removed node " + removal.join().nodeId());
      } catch (CompletionException e) {
        failures.add(e.getCause() instanceof CommandException cause ? cause : e);
      }
    }
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
  }

  @Command(
      name = "set-copy-rate",
      description = "Change --max-copy-rate of every endpoint, until it restarts.",
      defaultValueProvider = OptionDefaults.class)
  void setCopyRate(
      @Mixin EndpointOptions endpoints,
      @Parameters(paramLabel = "SIZE|unlimited", description = "Bytes per second, such as 200MiB.")
          String rate) {
    Long bytesPerSecond = null;
    if (!rate.equals("unlimited")) {
      try {
        bytesPerSecond = Units.parseSizeBytes(rate);
      } catch (TypeConversionException e) {
        throw Options.createUsageError(e.getMessage() + ", or 'unlimited'");
      }
      Options.checkMinimumSize("SIZE", bytesPerSecond, CopyLimits.MIN_BYTES_PER_SECOND);
    }
    try (NodeClient client = endpoints.createClient()) {
      for (Address endpoint : endpoints.getEndpoints()) {
        client.post(
            endpoint,
            "/copy-rate",
            new CopyRate(bytesPerSecond),
            CopyRate.class,
            CONFIRMATION_TIMEOUT);
        spec.commandLine().getOut().println("Set the copy rate of " + endpoint + " to " + rate);
      }
    }
  }

  @Command(
      name = "confirm-move",
      description =
          "Confirm that the data directory of every endpoint has moved to its new address, and is not a copy. Each node then keeps its ID.",
      defaultValueProvider = OptionDefaults.class)
  void confirmMoves(@Mixin EndpointOptions endpoints) {
    try (NodeClient client = endpoints.createClient()) {
      var confirmation = new MoveConfirmation(List.of());
      for (Address endpoint : new LinkedHashSet<>(endpoints.getEndpoints())) {
        confirmation =
            client.post(
                endpoint,
                "/confirm-move",
                confirmation,
                MoveConfirmation.class,
                CONFIRMATION_TIMEOUT);
        spec.commandLine()
            .getOut()
            .println(endpoint + " is node " + confirmation.confirmedNodeIds().getLast());
      }
    }
  }

  @Command(
      name = "confirm-disks",
      description =
          "Confirm that no running voter's disk has been restored from a copy or damaged, and that no missing node has continued by a forced recovery. A majority of the voters then continues without the missing ones, and nothing is discarded.",
      defaultValueProvider = OptionDefaults.class)
  void confirmDisks(@Mixin EndpointOptions endpoints) {
    try (NodeClient client = endpoints.createClient()) {
      List<Integer> nodeIds =
          client
              .post(
                  endpoints.selectEndpoint(client),
                  "/confirm-disks",
                  Map.of(),
                  ConfirmedDisks.class,
                  CONFIRMATION_TIMEOUT)
              .confirmedNodeIds();
      spec.commandLine()
          .getOut()
          .println(
              nodeIds.isEmpty()
                  ? "The cluster has a sequencer, so no disk needs a confirmation."
                  : "Confirmed the disks of nodes " + nodeIds + ", which now elect a sequencer.");
    }
  }

  @Command(
      name = "discard-old-data",
      description =
          "Delete the old shards of one node whose copy waits for disk space. If the other nodes are lost before the copy ends, 'recover' can no longer use this node.",
      defaultValueProvider = OptionDefaults.class)
  void discardOldData(@Mixin EndpointOptions endpoints) {
    List<Address> addresses = endpoints.getEndpoints();
    if (addresses.size() != 1) {
      throw Options.createUsageError(
          "--endpoints must name exactly the node whose data is deleted, but has " + addresses);
    }
    try (NodeClient client = endpoints.createClient()) {
      List<Integer> shardIndexes =
          client
              .post(
                  addresses.getFirst(),
                  "/discard-old-data",
                  Map.of(),
                  DiscardedShards.class,
                  CONFIRMATION_TIMEOUT)
              .shardIndexes();
      spec.commandLine()
          .getOut()
          .println(
              shardIndexes.isEmpty()
                  ? addresses.getFirst() + " has no old shard to delete; add disk space."
                  : "Deleted the old shards " + shardIndexes + " of " + addresses.getFirst());
    }
  }

  @Command(
      name = "rejoin",
      description =
          "Let the data directory of a removed node join as a new replica at its next start. It keeps its data.")
  void requestRejoin(
      @Option(
              names = "--data-dir",
              required = true,
              paramLabel = "D",
              description = "The directory of a stopped node.")
          Path dataDirectory)
      throws IOException {
    var disk = new SystemDisk();
    if (!disk.exists(dataDirectory)) {
      throw Options.createInvalidValueError("--data-dir", dataDirectory + " does not exist");
    }
    DataDirectoryLock.acquireUntilExit(dataDirectory);
    List<Path> identityPaths = OfflineIdentity.listPaths(disk, dataDirectory);
    Path existingPath =
        identityPaths.stream().filter(disk::exists).findFirst().orElse(dataDirectory);
    UserPrincipal owner = Files.getOwner(existingPath);
    int nodeId =
        OfflineIdentity.requestRejoin(disk, dataDirectory.toAbsolutePath())
            .orElseThrow(
                () ->
                    Options.createInvalidValueError(
                        "--data-dir", dataDirectory + " has no node ID"));
    // The node's user could not read files that root has replaced.
    for (Path path : identityPaths) {
      if (!Files.getOwner(path).equals(owner)) {
        Files.setAttribute(path, "owner:owner", owner, LinkOption.NOFOLLOW_LINKS);
      }
    }
    spec.commandLine()
        .getOut()
        .println("The next start of the former node " + nodeId + " joins as a new replica.");
  }

  private static ClusterStatus fetchClusterStatus(NodeClient client, EndpointOptions endpoints) {
    Address endpoint = endpoints.selectEndpoint(client);
    ClusterStatus cluster = client.get(endpoint, "/cluster", ClusterStatus.class);
    if (cluster.nodes().isEmpty()) {
      throw new CommandException(
          ExitCode.FAILURE,
          "endpoint="
              + endpoint
              + " is not in a cluster yet: "
              + client.getStatus(endpoint).waitReason());
    }
    return cluster;
  }

  private static String render(ClusterStatus cluster, OutputFormat format) {
    return format == OutputFormat.JSON
        ? NodeClient.JSON.writeValueAsString(cluster)
        : StatusTables.renderCluster(cluster).stripTrailing();
  }
}
