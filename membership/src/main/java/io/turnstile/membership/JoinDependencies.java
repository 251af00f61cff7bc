package io.turnstile.membership;

import io.turnstile.log.ConsensusLog;
import io.turnstile.replication.MembershipView;
import io.turnstile.replication.Tail;
import io.turnstile.runtime.Environment;
import io.turnstile.sequencer.SequencerClient;
import io.turnstile.storage.Store;
import io.turnstile.transport.Network;

/** The parts of a node that its lifecycle drives. */
public record JoinDependencies(
    Environment environment,
    Network network,
    ConsensusLog changeLog,
    Store store,
    MembershipView membershipView,
    Tail tail,
    SequencerClient sequencerClient) {}
