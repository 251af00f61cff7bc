package io.turnstile.consensus.recovery;

import java.util.List;

/**
 * A transaction in a log's uncommitted suffix, as the operator sees it.
 *
 * @param previousBatchEnd the position before its batch; a log can be cut only between batches
 * @param epochMicros when the sequencer appended it
 * @param userName empty for an internal transaction
 * @param changes the first of its {@code changeCount} changes, with escaped keys and values
 */
public record SuffixTransaction(
    long position,
    long previousBatchEnd,
    long epochMicros,
    int originNodeId,
    long originIncarnation,
    String userName,
    int changeCount,
    List<String> changes) {}
