package io.turnstile.log;

/**
 * How far other nodes durably have the commits of a log.
 *
 * @param highest the position that at least one peer has
 * @param quorum the position that enough peers have to tolerate a further fault, or zero
 */
public record PeerPositions(LogPosition highest, LogPosition quorum) {}
