package io.turnstile.sequencer.protocol;

/**
 * Identifies an interval in which a transaction loses no explicit lock. One that was granted in the
 * transaction's current epoch has been held without interruption, unless the origin released it.
 *
 * @param term the term of the origin's session, whose end releases all locks
 * @param sessionEpoch the epoch of that session
 * @param lossCount how often a waiter has taken the transaction's yielded locks in it
 */
public record LockEpoch(long term, long sessionEpoch, int lossCount) {}
