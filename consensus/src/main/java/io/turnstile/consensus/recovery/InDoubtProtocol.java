package io.turnstile.consensus.recovery;

import io.turnstile.consensus.core.ConsensusProtocol.Request;
import io.turnstile.consensus.core.EntryId;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Voter;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.util.List;

/** The messages with which a forced recovery finds the transactions that are in doubt. */
public final class InDoubtProtocol {
  public static final RpcMethod<SuffixRequest, Suffix> READ_SUFFIX =
      RpcMethod.of("recovery.readSuffix", TrafficClass.LOG, SuffixRequest.class, Suffix.class);

  /** Only a process whose start has committed answers, since no other has submitted anything. */
  public static final RpcMethod<OriginRequest, OriginState> ASK_ORIGIN =
      RpcMethod.of(
          "recovery.askOrigin", TrafficClass.CONTROL, OriginRequest.class, OriginState.class);

  private InDoubtProtocol() {}

  public record SuffixRequest(int targetNodeId) implements Request {}

  /**
   * The uncommitted end of a log.
   *
   * @param configurations the committed voters, and those of each change in the suffix
   * @param transactions in log order
   */
  public record Suffix(
      EntryId lastEntry,
      List<Configuration> configurations,
      List<SuffixTransaction> transactions) {}

  public record Configuration(List<Voter> voters) {}

  public record OriginRequest(int targetNodeId) implements Request {}

  /**
   * What a running process knows as the origin of transactions.
   *
   * @param sessionTerm the term of its last session with a sequencer
   * @param committedPosition covers every commit that it has acknowledged in that session
   */
  public record OriginState(
      int nodeId, LogPosition incarnation, long sessionTerm, LogPosition committedPosition) {}
}
