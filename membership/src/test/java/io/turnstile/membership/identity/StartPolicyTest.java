package io.turnstile.membership.identity;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.VoterMarkStore;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogState;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.log.TermHistory;
import io.turnstile.membership.identity.DiscoveryProtocol.CallbackResult;
import io.turnstile.membership.identity.DiscoveryProtocol.Candidacy;
import io.turnstile.membership.identity.DiscoveryProtocol.Description;
import io.turnstile.membership.identity.DiscoveryProtocol.NodeIdAssignment;
import io.turnstile.membership.identity.DiscoveryProtocol.Response;
import io.turnstile.membership.identity.DiscoveryResult.Result;
import io.turnstile.membership.identity.Identity.Location;
import io.turnstile.transport.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Process {@code n} runs at host {@code n}. The process under test has the directory of node 1. */
class StartPolicyTest {
  /** Every host is an address of this machine. */
  record TestMachine(String fingerprint) implements Machine {
    @Override
    public Optional<String> getDirectoryFingerprint() {
      return Optional.of(fingerprint);
    }

    @Override
    public boolean hasAddress(Address address) {
      return true;
    }

    @Override
    public Optional<PeerList> readPeerList(Optional<UUID> clusterId) {
      return Optional.empty();
    }

    @Override
    public void writePeerList(PeerList peerList) {
      throw new UnsupportedOperationException();
    }

    @Override
    public VoterMarkStore openMarkStore(UUID diskId) {
      return VoterMarkStore.NONE;
    }

    @Override
    public MachineId getMachineId() {
      return MACHINE_ID;
    }

    @Override
    public String describePeerListFile() {
      return "peers";
    }
  }

  static final MachineId MACHINE_ID = new MachineId(Optional.empty(), List.of("hardware"));
  static final UUID CLUSTER_ID = new UUID(7, 7);
  static final Membership THREE_VOTERS = createView(1, 2, 3);
  static final Identity NODE_1 =
      Identity.createForReplica(new UUID(0, 1), CLUSTER_ID, false)
          .withNodeId(1)
          .withLocation(new Location(getAddress(1), 0, Optional.of("original"), MACHINE_ID));
  static final Result NO_ANSWER = new Result.Failed("refused");

  @Test
  void cloneWhoseNameResolvesToItselfIsRefusedByAStoredVoter() {
    Result witness = createHolder(2, new CallbackResult.Answered(99));
    assertThat(
            decideStart(
                1, "copy", false, THREE_VOTERS, List.of(), Map.of(2, witness, 3, NO_ANSWER)))
        .isInstanceOf(Decision.Refuse.class);
  }

  @Test
  void witnessThatCannotReachTheAddressDelaysAllButTheOnlyVoter() {
    Result witness = createHolder(2, new CallbackResult.Failed("timeout"));
    assertThat(
            decideStart(
                1, "copy", false, THREE_VOTERS, List.of(2), Map.of(2, witness, 3, NO_ANSWER)))
        .isInstanceOf(Decision.Wait.class);
    assertThat(decideStart(1, "original", false, createView(1), List.of(2), Map.of(2, witness)))
        .isInstanceOf(Decision.Resume.class);
  }

  @Test
  void onlyVoterWaitsForEveryPeerAfterARebootUnlessConfirmed() {
    Membership view = createView(1);
    Result holder = createHolder(2, new CallbackResult.Answered(1));
    Result laterCopy =
        createAnswer(
            new Description(
                103,
                Optional.of(CLUSTER_ID),
                new HistoryPosition(0, new LogPosition(11)),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                List.of(),
                true,
                List.of()),
            new CallbackResult.Answered(1));
    var resume = new Decision.Resume(view, 0, LogPosition.ZERO);
    for (Result third : List.of(NO_ANSWER, laterCopy)) {
      Map<Integer, Result> results = Map.of(2, holder, 3, third);
      assertThat(decideStart(1, "rebooted", false, view, List.of(2, 3), results))
          .isInstanceOf(Decision.Wait.class);
      assertThat(decideStart(1, "rebooted", true, view, List.of(2, 3), results)).isEqualTo(resume);
      assertThat(decideStart(1, "original", false, view, List.of(2, 3), results)).isEqualTo(resume);
    }
    assertThat(decideStart(1, "rebooted", false, view, List.of(1, 2), Map.of(2, holder)))
        .isEqualTo(resume);
  }

  @Test
  void firstNodeOfAFullRestartResumesWithoutWitnesses() {
    assertThat(
            decideStart(
                1, "rebooted", false, THREE_VOTERS, List.of(2), Map.of(2, NO_ANSWER, 3, NO_ANSWER)))
        .isEqualTo(new Decision.Resume(THREE_VOTERS, 0, LogPosition.ZERO));
  }

  @Test
  void confirmationDoesNotTakeAnIdWhoseHolderAnswers() {
    Result seed = createHolder(2, new CallbackResult.Answered(9));
    Result holder = createHolder(1, new CallbackResult.Answered(9));
    assertThat(decideStart(9, "copy", true, THREE_VOTERS, List.of(2), Map.of(2, seed)))
        .isInstanceOf(Decision.Wait.class);
    assertThat(decideStart(9, "copy", true, THREE_VOTERS, List.of(2), Map.of(2, seed, 1, holder)))
        .isInstanceOf(Decision.BecomeReplica.class);
    assertThat(
            decideStart(9, "copy", true, THREE_VOTERS, List.of(2), Map.of(2, seed, 1, NO_ANSWER)))
        .isEqualTo(new Decision.Resume(THREE_VOTERS, 1, LogPosition.ZERO));
  }

  @Test
  void movedNodeDoesNotEnterAClusterThatJoinDoesNotName() {
    assertThat(decideStart(9, "original", true, THREE_VOTERS, List.of(), Map.of(1, NO_ANSWER)))
        .isInstanceOf(Decision.Wait.class);
  }

  @Test
  void refusesASeedOfAnotherClusterAlthoughOwnMembersAnswer() {
    Result member = createHolder(2, new CallbackResult.Answered(1));
    Map<Integer, Result> results =
        Map.of(2, member, 3, NO_ANSWER, 8, new Result.OtherCluster("another clusterId"));
    assertThat(decideStart(1, "original", false, THREE_VOTERS, List.of(8), results))
        .isInstanceOfSatisfying(
            Decision.Refuse.class,
            refusal -> assertThat(refusal.toString()).contains("another clusterId"));
  }

  /**
   * Each node queries its peers at random times, and reads the others' latest seed lists. A cluster
   * is created if the list names a candidate.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void candidatesWithOneJoinListCreateAtMostOneCluster(boolean areAllNodesCandidates) {
    for (int seed = 0; seed < 500; seed++) {
      var random = new Random(seed);
      int nodeCount = 2 + random.nextInt(6);
      int requiredSeed = random.nextInt(nodeCount);
      List<Integer> list =
          IntStream.range(0, nodeCount)
              .filter(host -> host == requiredSeed || random.nextBoolean())
              .boxed()
              .toList();
      boolean omitsOwnAddress = random.nextBoolean();
      List<Integer> candidates =
          IntStream.range(0, nodeCount)
              .filter(_ -> areAllNodesCandidates || random.nextBoolean())
              .boxed()
              .toList();
      List<Integer> creators =
          listCreators(
              random,
              nodeCount,
              candidates,
              host -> list.stream().filter(other -> other != host || !omitsOwnAddress).toList());
      assertThat(creators)
          .as("seed=%d", seed)
          .hasSize(candidates.stream().anyMatch(list::contains) ? 1 : 0)
          .isSubsetOf(list);
    }
  }

  /** Two zones list each other, and only the nodes of one are candidates. */
  @Test
  void candidatesThatOnlyTheirSeedsNameCreateOneCluster() {
    for (int seed = 0; seed < 100; seed++) {
      var random = new Random(seed);
      List<Integer> candidates = IntStream.range(0, 1 + random.nextInt(3)).boxed().toList();
      int nodeCount = candidates.size() + 1 + random.nextInt(3);
      List<Integer> others = IntStream.range(candidates.size(), nodeCount).boxed().toList();
      assertThat(
              listCreators(
                  random,
                  nodeCount,
                  candidates,
                  host -> candidates.contains(host) ? others : candidates))
          .as("seed=%d", seed)
          .hasSize(1);
    }
  }

  private static List<Integer> listCreators(
      Random random,
      int nodeCount,
      List<Integer> candidates,
      IntFunction<List<Integer>> listSeeds) {
    List<List<Long>> seenProcessIds =
        new ArrayList<>(Stream.generate(List::<Long>of).limit(nodeCount).toList());
    List<List<Long>> seenCandidateIds = new ArrayList<>(seenProcessIds);
    List<Integer> creators = new ArrayList<>();
    for (int step = 0; step < 200; step++) {
      int host = random.nextInt(nodeCount);
      List<Integer> seeds = listSeeds.apply(host);
      var discovered =
          new DiscoveryResult(
              host, seeds.stream().map(StartPolicyTest::getAddress).toList(), List.of());
      for (int other : Stream.concat(Stream.of(host), seeds.stream()).toList()) {
        var candidacy = new Candidacy(getAddress(other), seenProcessIds.get(other));
        discovered.setResult(
            getAddress(other),
            createAnswer(
                new Description(
                    other,
                    Optional.empty(),
                    HistoryPosition.ZERO,
                    Optional.empty(),
                    Optional.of(candidacy).filter(_ -> candidates.contains(other)),
                    Optional.empty(),
                    List.of(),
                    true,
                    seenCandidateIds.get(other)),
                new CallbackResult.Answered(host)));
      }
      var policy =
          new StartPolicy(
              getAddress(host),
              new TestMachine(""),
              Optional.empty(),
              candidates.contains(host),
              Optional.empty(),
              Optional.empty(),
              createLog(false),
              false,
              Optional.empty(),
              true);
      if (policy.decideStart(discovered) instanceof Decision.CreateCluster
          && !creators.contains(host)) {
        creators.add(host);
      }
      seenCandidateIds.set(host, discovered.listCandidateProcessIds(seenCandidateIds.get(host)));
      seenProcessIds.set(host, seeds.stream().map(Integer::longValue).toList());
    }
    return creators;
  }

  @Test
  void restoredDirectoryCreatesItsClusterBesideASilentSeedOnlyWithBootstrap() {
    Result emptySeed =
        createAnswer(describeProcess(102, Optional.empty()), new CallbackResult.Answered(1));
    assertThat(decideRestoredStart(false, NO_ANSWER)).isInstanceOf(Decision.Wait.class);
    assertThat(decideRestoredStart(false, emptySeed)).isInstanceOf(Decision.CreateCluster.class);
    assertThat(decideRestoredStart(true, NO_ANSWER)).isInstanceOf(Decision.CreateCluster.class);
  }

  private static Decision decideRestoredStart(boolean shouldBootstrap, Result seedResult) {
    var policy =
        new StartPolicy(
            getAddress(1),
            new TestMachine("copy"),
            Optional.empty(),
            shouldBootstrap,
            Optional.of(Identity.createForNewCluster(new UUID(0, 1), CLUSTER_ID, 4)),
            Optional.empty(),
            createLog(false),
            false,
            Optional.empty(),
            true);
    var discovered =
        new DiscoveryResult(1, List.of(getAddress(2)), List.of(getAddress(1), getAddress(2)));
    var self = new Response(describeProcess(1, Optional.of(CLUSTER_ID)), Optional.empty());
    discovered.setResult(getAddress(1), new Result.Answered(self));
    discovered.setResult(getAddress(2), seedResult);
    return policy.decideStart(discovered);
  }

  private static Description describeProcess(long processId, Optional<UUID> clusterId) {
    return new Description(
        processId,
        clusterId,
        HistoryPosition.ZERO,
        Optional.empty(),
        Optional.empty(),
        Optional.empty(),
        List.of(),
        true,
        List.of());
  }

  private static Decision decideStart(
      int host,
      String fingerprint,
      boolean isMoveConfirmed,
      Membership view,
      List<Integer> seeds,
      Map<Integer, Result> results) {
    var policy =
        new StartPolicy(
            getAddress(host),
            new TestMachine(fingerprint),
            Optional.empty(),
            true,
            Optional.of(NODE_1),
            Optional.of(view),
            createLog(fingerprint.equals("original")),
            isMoveConfirmed,
            Optional.empty(),
            true);
    List<Address> seedAddresses = seeds.stream().map(StartPolicyTest::getAddress).toList();
    var discovered =
        new DiscoveryResult(
            host,
            seedAddresses,
            Stream.concat(seedAddresses.stream(), policy.listAddressesToCall()).toList());
    var self =
        new Description(
            host,
            Optional.of(CLUSTER_ID),
            HistoryPosition.of(view),
            Optional.empty(),
            Optional.empty(),
            Optional.empty(),
            List.of(),
            true,
            List.of());
    discovered.setResult(
        getAddress(host), new Result.Answered(new Response(self, Optional.empty())));
    results.forEach((other, result) -> discovered.setResult(getAddress(other), result));
    return policy.decideStart(discovered);
  }

  private static StartPolicy.LocalLog createLog(boolean isCurrent) {
    Cursor cursor = Cursor.createInitial(CLUSTER_ID);
    return new StartPolicy.LocalLog(
        new LogState(cursor, cursor, 0, LogPosition.ZERO, 0, List.of(), List.of(), 0),
        isCurrent,
        Optional.empty(),
        _ -> false,
        TermHistory.EMPTY);
  }

  private static Result createHolder(int nodeId, CallbackResult callback) {
    // An old view, so that the stored one decides who votes.
    var assignment =
        new NodeIdAssignment(
            nodeId,
            new Membership(CLUSTER_ID, LogPosition.ZERO, 1, 0, 1, 2, List.of()),
            false,
            LogPosition.ZERO);
    return createAnswer(
        new Description(
            100 + nodeId,
            Optional.of(CLUSTER_ID),
            HistoryPosition.ZERO,
            Optional.empty(),
            Optional.empty(),
            Optional.of(assignment),
            List.of(),
            true,
            List.of()),
        callback);
  }

  private static Result createAnswer(Description description, CallbackResult callback) {
    return new Result.Answered(new Response(description, Optional.of(callback)));
  }

  private static Membership createView(Integer... voterNodeIds) {
    List<Member> members = new ArrayList<>();
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      Address address = getAddress(nodeId);
      var descriptor = new NodeDescriptor(new UUID(0, nodeId), address, address, address, "");
      members.add(
          new Member(
              nodeId,
              descriptor,
              LogPosition.ZERO,
              Optional.empty(),
              List.of(voterNodeIds).contains(nodeId)));
    }
    return new Membership(CLUSTER_ID, new LogPosition(10), 1, 1, 1, 4, members);
  }

  private static Address getAddress(int host) {
    return new Address("host" + host, 1);
  }
}
