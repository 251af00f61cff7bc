package io.turnstile.transaction.readindex;

import io.turnstile.log.Member;
import io.turnstile.runtime.Registration;
import io.turnstile.sequencer.protocol.Outcome;
import io.turnstile.transaction.OriginContext;
import io.turnstile.transaction.readindex.ReadIndexProtocol.ReadIndex;
import io.turnstile.transaction.readindex.ReadIndexProtocol.Response;
import io.turnstile.transaction.snapshot.ReadGate;
import io.turnstile.transport.RpcMethod;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Obtains read indexes for this node's reads and for its children in the relay tree, in rounds that
 * they share. A round asks the voters or this node's parent. If the parent fails, the voters are
 * asked; if they fail, the sequencer confirms its leadership itself, in two more round trips.
 *
 * <p>A request is answered only from a round that began after it had arrived. By induction up the
 * tree, the voters were then polled after the read began. See models/read_index_tree.pml.
 *
 * <p>Any thread may set {@code nextReads}; the origin's event loop owns the rest.
 */
public final class ReadIndexRounds {
  /** Further requests share the next round, which bounds the calls that each voter receives. */
  private static final int MAX_DIRECT_ROUND_COUNT = 2;

  private static final int MAX_RUNNING_ROUND_COUNT = 12;

  private static final class Round {
    /** Each future is shared by many local reads. */
    final List<CompletableFuture<Long>> reads = new ArrayList<>(1);

    final List<CompletableFuture<Response>> childResponses = new ArrayList<>();
    boolean isDirect;

    boolean isEmpty() {
      return reads.isEmpty() && childResponses.isEmpty();
    }
  }

  private final OriginContext context;
  private final ReadGate gate;
  private final Supplier<CompletableFuture<Outcome>> requestConfirmedPosition;
  private final QuorumReads quorumReads;
  private final RoutePolicy policy;
  private final AtomicReference<@Nullable CompletableFuture<Long>> nextReads =
      new AtomicReference<>();

  /** In the order of their starts, all of which are in the current session. */
  private final Deque<Round> runningRounds = new ArrayDeque<>();

  /** The rounds whose read index was not committed yet, until this node has applied it. */
  private final Set<Round> applyingRounds = new LinkedHashSet<>();

  /** Not started, so any request may still join it. */
  private Round nextRound = new Round();

  /** Non-null exactly while a delayed {@link #startNextRound} is scheduled. */
  private @Nullable Registration roundTimer;

  /** Only this term's read indexes count, because a forced recovery must first end the session. */
  private OptionalLong sessionTerm = OptionalLong.empty();

  public ReadIndexRounds(
      OriginContext context,
      ReadGate gate,
      int nodeId,
      Supplier<CompletableFuture<Outcome>> requestConfirmedPosition) {
    this.context = context;
    this.gate = gate;
    this.requestConfirmedPosition = requestConfirmedPosition;
    quorumReads = new QuorumReads(context, nodeId);
    policy = new RoutePolicy(context.readIndexRouting(), nodeId, context.getNowNanos());
  }

  /** Begins to answer the children. */
  public void start() {
    context
        .network()
        .register(ReadIndexProtocol.GET_READ_INDEX, context.eventLoop(), _ -> addChildRequest());
  }

  /** Returns a read index obtained after this call. Any thread may call it. */
  public CompletableFuture<Long> requestReadIndex() {
    CompletableFuture<Long> reads = nextReads.get();
    if (reads == null) {
      var created = new CompletableFuture<Long>();
      reads = Objects.requireNonNullElse(nextReads.compareAndExchange(null, created), created);
      context.eventLoop().execute(this::startNextRound);
    }
    return reads.copy();
  }

  public void startSession(long term) {
    sessionTerm = OptionalLong.of(term);
  }

  /** Leaves the running and all further rounds to the next session's sequencer. */
  public void endSession() {
    sessionTerm = OptionalLong.empty();
    runningRounds.forEach(this::askSequencerToConfirm);
    runningRounds.clear();
    applyingRounds.forEach(this::askSequencerToConfirm);
    applyingRounds.clear();
    startNextRound();
  }

  private CompletableFuture<Response> addChildRequest() {
    var response = new CompletableFuture<Response>();
    nextRound.childResponses.add(response);
    startNextRound();
    return response;
  }

  private void startNextRound() {
    if (nextRound.isEmpty() && nextReads.get() == null) {
      return;
    }
    if (sessionTerm.isEmpty()) {
      askSequencerToConfirm(takeNextRound());
      return;
    }
    long nowNanos = context.getNowNanos();
    Optional<Member> parent =
        policy.findParent(context.membershipView().getMembership().orElseThrow());
    if (policy.permitsDirectRound(nowNanos)) {
      if (countDirectRounds() >= MAX_DIRECT_ROUND_COUNT) {
        return;
      }
      Round round = takeNextRound();
      round.isDirect = true;
      runningRounds.add(round);
      if (parent.isPresent() && policy.isProbeDue(nowNanos)) {
        askParent(round, parent.get(), nowNanos);
      }
      askVoters(round, nowNanos);
    } else if (runningRounds.size() < MAX_RUNNING_ROUND_COUNT) {
      long delayNanos = policy.getRoundDelayNanos(nowNanos);
      if (delayNanos <= 0) {
        Round round = takeNextRound();
        runningRounds.add(round);
        askParent(round, parent.orElseThrow(), nowNanos);
      } else if (roundTimer == null) {
        roundTimer =
            context
                .eventLoop()
                .schedule(
                    Duration.ofNanos(delayNanos),
                    () -> {
                      roundTimer = null;
                      startNextRound();
                    });
      }
    }
  }

  private int countDirectRounds() {
    int count = 0;
    for (Round round : runningRounds) {
      count += round.isDirect ? 1 : 0;
    }
    return count;
  }

  private Round takeNextRound() {
    Round round = nextRound;
    nextRound = new Round();
    CompletableFuture<Long> reads = nextReads.getAndSet(null);
    if (reads != null) {
      round.reads.add(reads);
    }
    return round;
  }

  private void askVoters(Round round, long startNanos) {
    policy.recordDirectStart(startNanos, quorumReads.prefersFollowers());
    quorumReads.pollVoters(
        sessionTerm.orElseThrow(),
        readIndex -> {
          if (readIndex.isPresent()) {
            policy.recordDirectDuration(context.getNowNanos() - startNanos);
            finishRounds(round, readIndex.get());
          } else if (runningRounds.remove(round)) {
            askSequencerToConfirm(round);
          }
          context.eventLoop().execute(this::startNextRound);
        });
  }

  private void askParent(Round round, Member parent, long nowNanos) {
    policy.recordRelayedStart(nowNanos);
    context.statistics().parentCallCount.increment();
    context
        .eventLoop()
        .onCompletion(
            context
                .network()
                .call(
                    parent.getPeerAddress(),
                    ReadIndexProtocol.GET_READ_INDEX,
                    new RpcMethod.Empty(),
                    policy.getParentTimeout()),
            response -> handleParentResponse(round, response),
            _ -> handleParentResponse(round, Response.FAILED));
  }

  private void handleParentResponse(Round round, Response response) {
    Optional<ReadIndex> readIndex =
        response.readIndex().filter(index -> sessionTerm.equals(OptionalLong.of(index.term())));
    policy.recordRelayedResult(readIndex.isPresent());
    if (readIndex.isPresent()) {
      finishRounds(round, readIndex.get());
    } else {
      requeueRelayedRounds();
    }
    startNextRound();
  }

  private void requeueRelayedRounds() {
    for (Round round : runningRounds) {
      if (!round.isDirect) {
        nextRound.reads.addAll(round.reads);
        nextRound.childResponses.addAll(round.childResponses);
      }
    }
    runningRounds.removeIf(round -> !round.isDirect);
  }

  /** Finishes {@code lastRound} and the earlier rounds, whose requests preceded it too. */
  private void finishRounds(Round lastRound, ReadIndex readIndex) {
    var response = new Response(Optional.of(readIndex));
    while (runningRounds.contains(lastRound)) {
      Round round = runningRounds.remove();
      round.childResponses.forEach(child -> child.complete(response));
      if (readIndex.isCommitted()) {
        completeReads(round, readIndex.position());
      } else if (!round.reads.isEmpty()) {
        completeWhenApplied(round, readIndex.position());
      }
    }
  }

  /** If the term ends first, the log may never reach {@code position}. */
  private void completeWhenApplied(Round round, long position) {
    applyingRounds.add(round);
    context
        .eventLoop()
        .onCompletion(
            gate.waitUntilApplied(position),
            _ -> {
              if (applyingRounds.remove(round)) {
                completeReads(round, position);
              }
            },
            _ -> {
              if (applyingRounds.remove(round)) {
                askSequencerToConfirm(round);
              }
            });
  }

  /** The children ask the voters instead, which is faster than this node's confirmation. */
  private void askSequencerToConfirm(Round round) {
    round.childResponses.forEach(child -> child.complete(Response.FAILED));
    if (!round.reads.isEmpty()) {
      context
          .eventLoop()
          .onCompletion(
              requestConfirmedPosition.get(),
              confirmed -> completeReads(round, ((Outcome.Success) confirmed).position()),
              failure -> round.reads.forEach(reads -> reads.completeExceptionally(failure)));
    }
  }

  private static void completeReads(Round round, long position) {
    round.reads.forEach(reads -> reads.complete(position));
  }
}
