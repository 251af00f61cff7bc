/*
 * Read indexes through the relay tree. Node 0 polls the voters, and each other node asks the one
 * before it. A round of node 1 can run beside its previous one, and then also finishes that one. A
 * call to a parent can time out at any moment, and its response can still arrive. The requests then
 * join the next round, which polls the voters. The poll itself is one step, which reads the last
 * acknowledged position.
 *
 * The only valid end state has every read answered, also after node 1 has stopped for ever, so a
 * child that its parent stalls is an error.
 *
 * Each WITHOUT_ macro removes one rule, and must make the check fail.
 */
#define NODE_COUNT 3
#define READ_COUNT 2
#define MAX_POSITION 1
#define ROUND_COUNT 2
#define NONE 255

/* A round's state. */
#define FREE 0
#define POLLING 1
#define REQUESTING 2  /* the request to the parent is in flight */
#define WAITING 3     /* the parent has the request */
#define ANSWERED 4    /* the result is in flight */

/* A set of requests: a bit for each read, and one for each round of the child. */
#define READ_BIT(read) (1 << (read))
#define CHILD_BIT(round) (1 << (READ_COUNT + (round)))
#define AT(node, round) ((node) * ROUND_COUNT + (round))

byte acknowledged_position, started_read_count, answered_reads;
byte required_position[READ_COUNT], reads_of[NODE_COUNT];
byte stopped_node = NONE;
byte next_requests[NODE_COUNT], newest_round[NODE_COUNT];
byte state[NODE_COUNT * ROUND_COUNT], requests[NODE_COUNT * ROUND_COUNT], result[NODE_COUNT * ROUND_COUNT];

hidden byte i, finished;

inline start_read(node) {
  d_step {
    started_read_count < READ_COUNT && stopped_node != node ->
    required_position[started_read_count] = acknowledged_position;
    next_requests[node] = next_requests[node] | READ_BIT(started_read_count);
    reads_of[node] = reads_of[node] | READ_BIT(started_read_count);
    started_read_count++
  }
}

inline start_round(node, round, first_state) {
  d_step {
    stopped_node != node && next_requests[node] != 0 && state[AT(node, round)] == FREE ->
    requests[AT(node, round)] = next_requests[node]; next_requests[node] = 0;
    state[AT(node, round)] = first_state; newest_round[node] = round
  }
}

inline poll_voters(node, round) {
  d_step {
    state[AT(node, round)] == POLLING ->
    result[AT(node, round)] = acknowledged_position; state[AT(node, round)] = ANSWERED
  }
}

inline deliver_request(node, parent, round) {
  d_step {
    state[AT(node, round)] == REQUESTING && stopped_node != parent ->
    state[AT(node, round)] = WAITING;
    if
#ifdef WITHOUT_NEW_ROUND
    :: state[AT(parent, 0)] != FREE -> requests[AT(parent, 0)] = requests[AT(parent, 0)] | CHILD_BIT(round)
#endif
    :: else -> next_requests[parent] = next_requests[parent] | CHILD_BIT(round)
    fi;
    skip
  }
}

/* A response belongs to one call, so the parent's answer to an abandoned call reaches no other. */
inline abandon_call(node, round) {
#ifndef WITHOUT_CALL_ID
  if
  :: node > 0 ->
     next_requests[node - 1] = next_requests[node - 1] & ~CHILD_BIT(round);
     for (i : 0 .. ROUND_COUNT - 1) {
       requests[AT(node - 1, i)] = requests[AT(node - 1, i)] & ~CHILD_BIT(round)
     }
  :: else
  fi;
#endif
  state[AT(node, round)] = FREE; requests[AT(node, round)] = 0; result[AT(node, round)] = 0
}

inline time_out(node, round) {
  d_step {
    stopped_node != node && (state[AT(node, round)] == REQUESTING || state[AT(node, round)] == WAITING) ->
    next_requests[node] = next_requests[node] | requests[AT(node, round)];
    abandon_call(node, round)
  }
}

#ifdef WITHOUT_ROUND_ORDER
#define FOLLOWS_OTHER_ROUND(node, round) true
#else
#define FOLLOWS_OTHER_ROUND(node, round) (newest_round[node] == round)
#endif

inline finish_round(node, round) {
  d_step {
    stopped_node != node && state[AT(node, round)] == ANSWERED ->
    finished = requests[AT(node, round)];
    if
    :: FOLLOWS_OTHER_ROUND(node, round) ->
       finished = finished | requests[AT(node, 1 - round)];
       abandon_call(node, 1 - round)
    :: else
    fi;
    for (i : 0 .. READ_COUNT - 1) {
      if
      :: finished & READ_BIT(i) ->
         assert(result[AT(node, round)] >= required_position[i]);
         answered_reads = answered_reads | READ_BIT(i); required_position[i] = 0
      :: else
      fi
    }
    for (i : 0 .. ROUND_COUNT - 1) {
      if
      :: (finished & CHILD_BIT(i)) && state[AT(node + 1, i)] == WAITING ->
         state[AT(node + 1, i)] = ANSWERED; result[AT(node + 1, i)] = result[AT(node, round)]
      :: else
      fi
    }
    abandon_call(node, round)
  }
}

#ifdef WITHOUT_TIMEOUT
#define TIMEOUT(node, round)
#else
#define TIMEOUT(node, round) :: time_out(node, round)
#endif
#define ROUND_ACTIONS(node, round) \
    :: start_round(node, round, POLLING) :: poll_voters(node, round) :: finish_round(node, round)
#define RELAY_ACTIONS(node, parent, round) \
    :: start_round(node, round, REQUESTING) :: deliver_request(node, parent, round) TIMEOUT(node, round)
#define NODE_ACTIONS(node) :: start_read(node) ROUND_ACTIONS(node, 0)
#define EXCUSED_READS (stopped_node == NONE -> 0 : reads_of[stopped_node])

init {
  do
  :: d_step { acknowledged_position < MAX_POSITION && started_read_count < READ_COUNT -> acknowledged_position++ }
  :: d_step { stopped_node == NONE -> stopped_node = 1 }
  NODE_ACTIONS(0) NODE_ACTIONS(1) NODE_ACTIONS(2) ROUND_ACTIONS(1, 1)
  RELAY_ACTIONS(1, 0, 0) RELAY_ACTIONS(1, 0, 1) RELAY_ACTIONS(2, 1, 0)
  :: (answered_reads | EXCUSED_READS) == (1 << READ_COUNT) - 1 -> break
  od
}
