package io.turnstile.server.sharing;

import java.util.BitSet;
import java.util.Optional;

/** The processors of this process. */
public interface Processors {
  /** Times since the boot, summed over {@link #getAllowedSet}, in any one unit. */
  record Times(long idleTime, long totalTime) {}

  /** Returns the processors that the operator allows, whatever {@link #restrictTo} has set. */
  BitSet getAllowedSet();

  /** Returns empty if the operating system does not report them. */
  Optional<Times> readTimes();

  /** Moves all threads to {@code processorSet}. The caller repeats it, which covers new threads. */
  void restrictTo(BitSet processorSet);

  /** Undoes {@link #restrictTo}. The caller repeats it too. */
  void removeRestriction();
}
