/*
 * A read index from the logs of a majority, without the leader, beside elections and a voter that
 * returns with its initial disk. The voters answer one at a time, after the read has begun. The
 * assertion is that the highest position covers every entry that was committed before that.
 * follower_read_voters.pml has the changes of voters.
 *
 * Each WITHOUT_ macro removes one rule, and must make the check fail.
 */
#define NODE_COUNT 3
#define IS_POLL_QUORUM(mask) ((mask) == ALL_NODES)

#include "raft.h"

#define POSITION(entry) (COUNT(entry_log[entry]) + COUNT(entry_log[entry] >> 5))

#ifdef WITHOUT_REACHED_FLOOR
#define CAN_REPORT(n) (!HAS(closed, n))
#else
#define CAN_REPORT(n) ALLOWS(n, last_entry[n])
#endif

#ifdef WITHOUT_MAJORITY
#define REPORT_COUNT (MAJORITY - 1)
#else
#define REPORT_COUNT MAJORITY
#endif

bool is_restored;
byte required_position, read_index, reporters;

inline restore_disk(n) {
  d_step {
    !is_restored ->
    is_restored = true; leaders = leaders & ~BIT(n); voted = voted | BIT(n);
    term[n] = 1; last_entry[n] = 0; votes[n] = 0; closed = closed | BIT(n)
  }
}

inline start_read() {
  d_step {
    required_position == 0 ->
    for (i : 0 .. entry_count - 1) {
      required_position = (entry_acks[i] == ALL_NODES && POSITION(i) > required_position ->
          POSITION(i) : required_position)
    }
    skip
  }
}

inline report_log(unused, n) {
  d_step {
    required_position > 0 && COUNT(reporters) < REPORT_COUNT && !HAS(reporters, n) && CAN_REPORT(n) ->
    reporters = reporters | BIT(n);
    read_index = (POSITION(last_entry[n]) > read_index -> POSITION(last_entry[n]) : read_index);
    assert(COUNT(reporters) < REPORT_COUNT || read_index >= required_position)
  }
}

init {
  initialize_raft();
end:
  do
  ALL_RAFT_ACTIONS
  :: restore_disk(0) GATE_ACTIONS(0)
  :: restore_disk(1) GATE_ACTIONS(1)
  :: start_read() FOR_EACH_NODE(report_log, 0)
  od
}
