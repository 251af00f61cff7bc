package io.turnstile.membership;

import io.turnstile.log.NodeDescriptor;
import io.turnstile.membership.identity.Machine;
import java.nio.file.Path;

/**
 * The options of a node's lifecycle.
 *
 * @param shardCount used only when creating a cluster
 */
public record JoinConfiguration(
    Path dataDirectory,
    Machine machine,
    NodeDescriptor descriptor,
    boolean shouldBootstrap,
    int shardCount) {}
