package io.turnstile.consensus.core;

import java.util.Optional;

/** Keeps one disk ID's {@link VoterMark} where no restore of the data directory reaches. */
public interface VoterMarkStore {
  /** Stores nothing, so that each start is like one after a power loss. */
  VoterMarkStore NONE =
      new VoterMarkStore() {
        @Override
        public Optional<VoterMark> readExactMark() {
          return Optional.empty();
        }

        @Override
        public Optional<VoterMark> readLowerBound() {
          return Optional.empty();
        }

        @Override
        public void writeMark(VoterMark mark) {}
      };

  /**
   * Returns the last mark written, or empty if a later one may have been lost, as at a reboot.
   * Blocks.
   */
  Optional<VoterMark> readExactMark();

  /**
   * Returns the last mark that is still stored. It can prove that a log lacks entries, but never
   * that it has all. Blocks.
   */
  Optional<VoterMark> readLowerBound();

  /** Replaces the mark without fsync. If that fails, no earlier mark stays exact. */
  void writeMark(VoterMark mark);
}
