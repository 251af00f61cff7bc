/*
 * Safety of fences and polls: the voters in RESTORED return once with their initial disk.
 *
 * Each WITHOUT_ macro, here and in raft.h, removes one rule, and must make the check fail.
 */
#ifndef NODE_COUNT
#define NODE_COUNT 5
#endif
#ifndef RESTORED
#define RESTORED 2         /* bit mask of nodes */
#endif
#define OLD_VOTER_LIST 26  /* nodes 1, 3 and 4: the configuration on a restored disk */

/* A voter misses the grace period only if it and the restored voters together are a minority. */
#if defined(WITHOUT_POLL_QUORUM)
#define IS_POLL_QUORUM(mask) (COUNT(mask) >= 3)
#elif defined(WITHOUT_CURRENT_VOTER_LIST)
#define IS_POLL_QUORUM(mask) ((mask) == OLD_VOTER_LIST)
#elif defined(WITHOUT_GRACE_PERIOD)
#define IS_POLL_QUORUM(mask) (COUNT(mask) >= (NODE_COUNT + 1) / 2 + 1)
#else
#define IS_POLL_QUORUM(mask) (COUNT(mask) >= MAJORITY + COUNT(RESTORED))
#endif

#ifndef WITHOUT_CURRENT_VOTER_LIST
#define FIRST_SYMMETRIC_NODE (RESTORED >= 4 -> 3 : (RESTORED >= 2 -> 2 : 1))
#endif

#include "raft.h"

byte restored;  /* bit mask of nodes */

inline restore_disk(n) {
  d_step {
    HAS(RESTORED & ~restored, n) ->
    printf("node %d restarts on its old disk\n", n);
    restored = restored | BIT(n); leaders = leaders & ~BIT(n); voted = voted | BIT(n);
    term[n] = 1; last_entry[n] = 0; votes[n] = 0;
#ifndef WITHOUT_GATE
    closed = closed | BIT(n)
#endif
  }
}

init {
  initialize_raft();
end:
  do
  ALL_RAFT_ACTIONS
#if HAS(RESTORED, 0)
  :: restore_disk(0) GATE_ACTIONS(0)
#endif
#if HAS(RESTORED, 1)
  :: restore_disk(1) GATE_ACTIONS(1)
#endif
#if HAS(RESTORED, 2)
  :: restore_disk(2) GATE_ACTIONS(2)
#endif
  od
}
