/*
 * A read index from the logs of a majority, while one leader changes the voters. Each entry can add
 * or remove a voter once the previous change is committed. A node has a prefix of the log, and
 * learns of commits at any later time. The voters are initially nodes 0 to 2.
 *
 * Each WITHOUT_ macro removes one rule, and must make the check fail.
 */
#define NODE_COUNT 4
#define MAX_POSITION 3
#define BIT(n) (1 << (n))
#define HAS(mask, n) (((mask) >> (n)) & 1)
#define COUNT(mask) (HAS(mask, 0) + HAS(mask, 1) + HAS(mask, 2) + HAS(mask, 3))
#define IS_MAJORITY(nodes, voters) (2 * COUNT((nodes) & (voters)) > COUNT(voters))
#define HOLDER(n, position) (synced[n] >= (position) -> BIT(n) : 0)
#define HOLDERS(position) \
    (HOLDER(0, position) | HOLDER(1, position) | HOLDER(2, position) | HOLDER(3, position))

byte voters_at[MAX_POSITION + 1] = 7;
byte last_position, committed_position, synced[NODE_COUNT];
bool is_reading;
byte required_position, read_index, reporters, reported_voters;

inline append_entry(changed_voters) {
  d_step {
    last_position < MAX_POSITION && (changed_voters) != voters_at[last_position] &&
        ((changed_voters) == 0 || voters_at[last_position] == voters_at[committed_position]) ->
    voters_at[last_position + 1] = voters_at[last_position] ^ (changed_voters);
    last_position++
  }
}

#ifdef WITHOUT_COMMITTED_VOTERS
#define HAS_COMMITTED_VOTERS(n, position) true
#else
#define HAS_COMMITTED_VOTERS(n, position) (voters_at[position] == voters_at[synced[n]])
#endif

#ifdef WITHOUT_EQUAL_VOTERS
#define HAS_EQUAL_VOTERS(position) true
#else
#define HAS_EQUAL_VOTERS(position) (reporters == 0 || reported_voters == voters_at[position])
#endif

/* The node believes that the log is committed through known_position. */
inline report_log(n, known_position) {
  d_step {
    is_reading && !HAS(reporters, n) && known_position <= committed_position &&
        known_position <= synced[n] && HAS_COMMITTED_VOTERS(n, known_position) &&
        HAS_EQUAL_VOTERS(known_position) ->
    reported_voters = voters_at[known_position];
    reporters = reporters | BIT(n);
    read_index = (synced[n] > read_index -> synced[n] : read_index);
    assert(!IS_MAJORITY(reporters, reported_voters) || read_index >= required_position)
  }
}

#define NODE_ACTIONS(n) \
    :: append_entry(BIT(n)) :: d_step { synced[n] < last_position -> synced[n]++ } \
    :: report_log(n, 0) :: report_log(n, 1) :: report_log(n, 2) :: report_log(n, 3)

init {
end:
  do
  :: append_entry(0)
  :: d_step {
       committed_position < last_position &&
           IS_MAJORITY(HOLDERS(committed_position + 1), voters_at[last_position]) ->
       committed_position++
     }
  :: d_step { !is_reading -> is_reading = true; required_position = committed_position }
  NODE_ACTIONS(0) NODE_ACTIONS(1) NODE_ACTIONS(2) NODE_ACTIONS(3)
  od
}
