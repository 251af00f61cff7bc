package io.turnstile.membership.identity;

import io.turnstile.membership.identity.DiscoveryProtocol.CallbackResult;
import io.turnstile.membership.identity.DiscoveryProtocol.Description;
import io.turnstile.membership.identity.DiscoveryProtocol.NodeIdAssignment;
import io.turnstile.membership.identity.DiscoveryProtocol.Response;
import io.turnstile.transport.Address;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The answers so far in one round of {@link DiscoveryProtocol#IDENTIFY} calls. Not thread-safe. */
final class DiscoveryResult {
  /** The state of the call to one address. */
  sealed interface Result {
    record Pending() implements Result {}

    record Answered(Response response) implements Result {}

    record OtherCluster(String error) implements Result {}

    record Failed(String error) implements Result {}
  }

  /** The answer of another process. */
  record Peer(
      Address address, boolean isSeed, Description description, Optional<CallbackResult> callback) {
    Optional<NodeIdAssignment> getAssignment() {
      return description.assignment();
    }
  }

  private final long processId;
  private final List<Address> seeds;
  private final Map<Address, Result> results = new LinkedHashMap<>();

  /** Starts a round of the process {@code processId}, in which {@code addresses} are pending. */
  DiscoveryResult(long processId, List<Address> seeds, Collection<Address> addresses) {
    this.processId = processId;
    this.seeds = seeds;
    addresses.forEach(address -> results.put(address, new Result.Pending()));
  }

  long getProcessId() {
    return processId;
  }

  List<Address> getSeeds() {
    return seeds;
  }

  void setResult(Address address, Result result) {
    results.put(address, result);
  }

  /** An address that this round does not call counts as pending. */
  Result getResult(Address address) {
    return results.getOrDefault(address, new Result.Pending());
  }

  boolean isComplete() {
    return results.values().stream().noneMatch(Result.Pending.class::isInstance);
  }

  boolean areSeedsComplete() {
    return listSeedResults().stream().noneMatch(Result.Pending.class::isInstance);
  }

  List<Result> listSeedResults() {
    return seeds.stream().map(this::getResult).toList();
  }

  List<Peer> listPeers() {
    return results.keySet().stream().flatMap(address -> findPeer(address).stream()).toList();
  }

  List<Peer> listSeedPeers() {
    return listPeers().stream().filter(Peer::isSeed).toList();
  }

  /** Returns whether {@code --join} is absent or names only this process. */
  boolean hasNoOtherSeed() {
    return seeds.stream().allMatch(this::isOwnProcess);
  }

  /**
   * Returns whether this process is among its own seeds, or else among those of one of its seeds.
   * In the second case no seed may have found a candidate before it that this process cannot see.
   */
  boolean isNamedAsSeed() {
    List<List<Long>> candidateLists =
        listSeedPeers().stream()
            .map(seed -> seed.description().candidateProcessIds())
            .filter(candidates -> candidates.contains(processId))
            .toList();
    List<Long> seedProcessIds = listSeedProcessIds();
    return seeds.stream().anyMatch(this::isOwnProcess)
        || (!candidateLists.isEmpty()
            && candidateLists.stream()
                .allMatch(
                    candidates ->
                        seedProcessIds.containsAll(
                            candidates.subList(0, candidates.indexOf(processId)))));
  }

  List<Long> listSeedProcessIds() {
    return listSeedPeers().stream().map(seed -> seed.description().processId()).toList();
  }

  /** Appends to the candidates of earlier rounds. One of those stays while it may be silent. */
  List<Long> listCandidateProcessIds(List<Long> earlierProcessIds) {
    List<Long> current =
        listSeedPeers().stream()
            .map(Peer::description)
            .filter(seed -> seed.candidacy().isPresent())
            .map(Description::processId)
            .toList();
    boolean haveAllAnswered =
        listSeedResults().stream().allMatch(Result.Answered.class::isInstance);
    return Stream.concat(
            earlierProcessIds.stream().filter(id -> !haveAllAnswered || current.contains(id)),
            current.stream())
        .distinct()
        .toList();
  }

  boolean isOwnProcess(Address address) {
    return getResult(address) instanceof Result.Answered(Response response)
        && response.description().processId() == processId;
  }

  /** Returns each {@code --join} address with its result, for the operator. */
  String describeSeeds() {
    return seeds.isEmpty()
        ? "--join is not given"
        : seeds.stream()
            .map(seed -> "--join " + seed + " " + describeResult(seed))
            .collect(Collectors.joining("; "));
  }

  /**
   * Returns those of {@code addresses} at which a process with {@code condition} runs, or may run
   * because nothing has answered, each with its result for the operator.
   */
  List<String> describePossibleMatches(
      Stream<Address> addresses, Predicate<Description> condition) {
    return addresses
        .distinct()
        .filter(
            address ->
                switch (getResult(address)) {
                  case Result.Pending _, Result.Failed _ -> true;
                  case Result.OtherCluster _ -> false;
                  case Result.Answered(Response response) ->
                      !isOwnProcess(address) && condition.test(response.description());
                })
        .map(address -> address + " " + describeResult(address))
        .toList();
  }

  private Optional<Peer> findPeer(Address address) {
    return getResult(address) instanceof Result.Answered(Response response)
            && !isOwnProcess(address)
        ? Optional.of(
            new Peer(address, seeds.contains(address), response.description(), response.callback()))
        : Optional.empty();
  }

  private String describeResult(Address address) {
    return switch (getResult(address)) {
      case Result.Pending _ -> "has not answered yet";
      case Result.Failed(String error) -> "does not answer (" + error + ")";
      case Result.OtherCluster(String error) -> "is in another cluster (" + error + ")";
      case Result.Answered _ when isOwnProcess(address) -> "is this node";
      case Result.Answered(Response response) -> describeProcess(response.description());
    };
  }

  private static String describeProcess(Description description) {
    if (description.assignment().isPresent()) {
      return "is nodeId=" + description.assignment().get().nodeId();
    }
    return description.clusterId().isPresent() ? "is not a running member" : "has no cluster";
  }
}
