/*
 * Raft on 3, 4 or 5 fixed voters, with a recovery gate that opens by a fence or by a poll. Node 0
 * initially leads term 1 and holds one uncommitted entry. The assertions are that no commit is
 * lost, and that no term has two leaders.
 *
 * A vote or acknowledgment counts from the moment it is sent, and stays counted after its sender's
 * disk is restored. That covers every delay of those messages. Requests can arrive at any time.
 *
 * The including model defines NODE_COUNT and IS_POLL_QUORUM(mask), and the faults.
 */
#ifndef MAX_ELECTIONS
#define MAX_ELECTIONS 2
#endif
#ifndef MAX_OPENINGS
#define MAX_OPENINGS 1  /* polls and fences, of all nodes together */
#endif

#ifndef ON_FENCE_REQUEST
#define ON_FENCE_REQUEST(leader) skip
#define ON_FENCE_COMMIT skip
#endif

#define ALL_NODES ((1 << NODE_COUNT) - 1)
#define MAJORITY (NODE_COUNT / 2 + 1)
#define MAX_ENTRIES 8
#define BIT(n) (1 << (n))
#define HAS(mask, n) (((mask) >> (n)) & 1)
#define COUNT(mask) (HAS(mask, 0) + HAS(mask, 1) + HAS(mask, 2) + HAS(mask, 3) + HAS(mask, 4))
#define IS_BEFORE(a, b) (entry_term[a] < entry_term[b] || (entry_term[a] == entry_term[b] && (a) < (b)))
#define ALLOWS(n, entry) (!HAS(closed, n) && !IS_BEFORE(entry, floor[n]))

/* Entries are numbered in order of creation. A log is identified by its last entry. */
byte entry_count = 2;
byte entry_term[MAX_ENTRIES];
byte entry_log[MAX_ENTRIES];   /* bit mask of the entries up to and including this one */
byte entry_acks[MAX_ENTRIES];  /* bit mask of nodes; ALL_NODES once it is committed */

byte term[NODE_COUNT], last_entry[NODE_COUNT], floor[NODE_COUNT], votes[NODE_COUNT];
byte leaders = 1, voted = ALL_NODES, closed, confirmed;  /* bit masks of nodes */
byte election_count, opening_count;

/* The opening in progress of each node: a fence entry, or the second poll. */
byte fence[NODE_COUNT], poll_pending[NODE_COUNT], poll_term[NODE_COUNT], poll_best[NODE_COUNT];
byte poll_current[NODE_COUNT];  /* the responders that must still be current when they answer */

hidden byte i, j, max_term;

inline raise_term(n, new_term) {
  if
  :: new_term > term[n] ->
     term[n] = new_term; votes[n] = 0; voted = voted & ~BIT(n); leaders = leaders & ~BIT(n)
  :: else
  fi
}

inline append_entry(n) {
  entry_term[entry_count] = term[n];
  entry_log[entry_count] = entry_log[last_entry[n]] | BIT(entry_count);
  entry_acks[entry_count] = BIT(n);
  last_entry[n] = entry_count;
  entry_count++
}

/* Every entry of a later term than a committed entry must follow it. */
inline check_committed_entries() {
  for (i : 0 .. entry_count - 1) {
    for (j : 0 .. entry_count - 1) {
      assert(entry_acks[i] != ALL_NODES || entry_term[j] <= entry_term[i] || HAS(entry_log[j], i))
    }
  }
  skip  /* A loop cannot be the last statement of a d_step. */
}

/*
 * The nodes from FIRST_SYMMETRIC_NODE on differ only in their numbers. Every schedule can thus be
 * renumbered so that they first stand in ascending order, and the search needs no other.
 */
#ifndef FIRST_SYMMETRIC_NODE
#define FIRST_SYMMETRIC_NODE NODE_COUNT
#endif

/* The granting majority durably adopts the candidate's term. */
inline start_election(n, majority) {
  d_step {
    election_count < MAX_ELECTIONS && n <= FIRST_SYMMETRIC_NODE + election_count &&
        HAS(majority, n) && (majority & closed) == 0 && ALLOWS(n, last_entry[n]) ->
#ifdef WITHOUT_PRE_VOTE
    max_term = term[n] + (election_count == 0 -> 4 : 1);
#else
    max_term = term[n] + 1;
    for (i : 0 .. NODE_COUNT - 1) {
      if :: HAS(majority, i) -> raise_term(i, term[n]) :: else fi
    }
#endif
    printf("node %d stands in term %d\n", n, max_term);
    raise_term(n, max_term);
    votes[n] = BIT(n); voted = voted | BIT(n); election_count++
  }
}

inline grant_vote(n, voter) {
  d_step {
    votes[n] != 0 && ALLOWS(voter, last_entry[n]) && !IS_BEFORE(last_entry[n], last_entry[voter]) &&
        (term[n] > term[voter] || (term[n] == term[voter] && !HAS(voted, voter))) ->
    printf("node %d votes for node %d in term %d\n", voter, n, term[n]);
    raise_term(voter, term[n]);
    voted = voted | BIT(voter); votes[n] = votes[n] | BIT(voter)
  }
}

inline become_leader(n) {
  d_step {
    COUNT(votes[n]) >= MAJORITY ->
    printf("node %d leads term %d and appends entry %d\n", n, term[n], entry_count);
    for (i : 0 .. entry_count - 1) { assert(entry_term[i] != term[n]) }
    votes[n] = 0; leaders = leaders | BIT(n);
    append_entry(n);
    check_committed_entries()
  }
}

#ifdef WITHOUT_APPEND_REFUSAL
#define ACCEPTS_ENTRIES(n) true
#else
#define ACCEPTS_ENTRIES(n) (!HAS(closed, n))
#endif

inline replicate_log(n, follower) {
  d_step {
    HAS(leaders, n) && term[n] >= term[follower] && last_entry[n] != last_entry[follower] &&
        ACCEPTS_ENTRIES(follower) ->
    printf("node %d acknowledges entry %d to node %d\n", follower, last_entry[n], n);
    raise_term(follower, term[n]);
    votes[follower] = 0; last_entry[follower] = last_entry[n];
    for (i : 0 .. entry_count - 1) {
      if
      :: entry_term[i] == term[n] ->
         entry_acks[i] = entry_acks[i] | BIT(follower);
         entry_acks[i] = (COUNT(entry_acks[i]) >= MAJORITY -> ALL_NODES : entry_acks[i])
      :: else
      fi
    }
    check_committed_entries()
  }
}

/* An open voter that is still behind can poll again, or restart and request a fence. */
#define CAN_OPEN(n) (opening_count < MAX_OPENINGS && fence[n] == 0 && poll_pending[n] == 0 && \
    !ALLOWS(n, last_entry[n]))

inline request_fence(n, leader) {
  d_step {
    CAN_OPEN(n) && HAS(leaders, leader) ->
    printf("node %d appends entry %d as a fence for node %d\n", leader, entry_count, n);
    append_entry(leader);
    ON_FENCE_REQUEST(leader);
    fence[n] = last_entry[leader]; closed = closed | BIT(n); opening_count++
  }
}

inline open_gate(n, entry) {
  printf("node %d opens its gate at entry %d\n", n, entry);
  closed = closed & ~BIT(n);
#ifndef WITHOUT_FLOOR
  floor[n] = entry
#endif
}

#ifdef WITHOUT_FENCE_COMMIT
#define IS_FENCE_READY(n) (fence[n] != 0)
#else
#define IS_FENCE_READY(n) (fence[n] != 0 && entry_acks[fence[n]] == ALL_NODES)
#endif

inline receive_fence(n) {
  d_step {
    IS_FENCE_READY(n) ->
    ON_FENCE_COMMIT;
    raise_term(n, entry_term[fence[n]]);
    open_gate(n, fence[n]);
    fence[n] = 0
  }
}

/* A current voter has forgotten nothing, by its open gate or on the operator's word. */
#define IS_CURRENT(n) (ALLOWS(n, last_entry[n]) || HAS(confirmed, n))
#define CURRENT_BIT(n) ((n) < NODE_COUNT && IS_CURRENT((n) % NODE_COUNT) -> BIT(n) : 0)
#define CURRENT (CURRENT_BIT(0) | CURRENT_BIT(1) | CURRENT_BIT(2) | CURRENT_BIT(3) | CURRENT_BIT(4))
#ifdef WITHOUT_CURRENT_VOTER_IN_EVERY_MAJORITY
#define IS_IN_EVERY_MAJORITY(mask) (COUNT(mask) >= NODE_COUNT - MAJORITY)
#else
#define IS_IN_EVERY_MAJORITY(mask) (COUNT(mask) > NODE_COUNT - MAJORITY)
#endif

#if defined(WITHOUT_TERM_RAISE)
#define TERM_RAISE 0
#elif defined(WITHOUT_SECOND_TERM_RAISE)
#define TERM_RAISE 1
#else
#define TERM_RAISE 2
#endif

inline start_poll(n, responders) {
  d_step {
    CAN_OPEN(n) && HAS(responders, n) &&
        (IS_POLL_QUORUM(responders) || IS_IN_EVERY_MAJORITY(responders & CURRENT)) ->
    poll_current[n] = (IS_POLL_QUORUM(responders) -> 0 : responders & CURRENT);
    max_term = 0;
    for (i : 0 .. NODE_COUNT - 1) {
      max_term = (HAS(responders, i) && term[i] > max_term -> term[i] : max_term)
    }
    poll_term[n] = max_term + TERM_RAISE; poll_pending[n] = responders; opening_count++
  }
}

inline answer_poll(n, responder) {
  d_step {
    HAS(poll_pending[n], responder) &&
        (!HAS(poll_current[n], responder) || IS_CURRENT(responder)) ->
    raise_term(responder, poll_term[n]);
    printf("node %d answers node %d with entry %d, in term %d\n",
        responder, n, last_entry[responder], term[responder]);
    poll_best[n] =
        (IS_BEFORE(poll_best[n], last_entry[responder]) -> last_entry[responder] : poll_best[n]);
    poll_pending[n] = poll_pending[n] & ~BIT(responder);
    if
    :: poll_pending[n] == 0 ->
       open_gate(n, poll_best[n]); poll_best[n] = 0; poll_term[n] = 0; poll_current[n] = 0
    :: else
    fi
  }
}

#if NODE_COUNT == 3
#define FOR_EACH_NODE(action, n) :: action(n, 0) :: action(n, 1) :: action(n, 2)
#define FOR_EACH_MAJORITY(action, n) :: action(n, 3) :: action(n, 5) :: action(n, 6)
#define FOR_EACH_LARGER_SET(action, n) :: action(n, 7)
#define ALL_RAFT_ACTIONS RAFT_ACTIONS(0) RAFT_ACTIONS(1) RAFT_ACTIONS(2)
#elif NODE_COUNT == 4
#define FOR_EACH_NODE(action, n) :: action(n, 0) :: action(n, 1) :: action(n, 2) :: action(n, 3)
#define FOR_EACH_MAJORITY(action, n) :: action(n, 7) :: action(n, 11) :: action(n, 13) :: action(n, 14)
#define FOR_EACH_LARGER_SET(action, n) :: action(n, 15)
#define ALL_RAFT_ACTIONS RAFT_ACTIONS(0) RAFT_ACTIONS(1) RAFT_ACTIONS(2) RAFT_ACTIONS(3)
#else
#define FOR_EACH_NODE(action, n) \
    :: action(n, 0) :: action(n, 1) :: action(n, 2) :: action(n, 3) :: action(n, 4)
#define FOR_EACH_MAJORITY(action, n) \
    :: action(n, 7) :: action(n, 11) :: action(n, 13) :: action(n, 14) :: action(n, 19) \
    :: action(n, 21) :: action(n, 22) :: action(n, 25) :: action(n, 26) :: action(n, 28)
#define FOR_EACH_LARGER_SET(action, n) \
    :: action(n, 15) :: action(n, 23) :: action(n, 27) :: action(n, 29) :: action(n, 30) \
    :: action(n, 31)
#define ALL_RAFT_ACTIONS \
    RAFT_ACTIONS(0) RAFT_ACTIONS(1) RAFT_ACTIONS(2) RAFT_ACTIONS(3) RAFT_ACTIONS(4)
#endif
#define RAFT_ACTIONS(n) \
    FOR_EACH_MAJORITY(start_election, n) FOR_EACH_NODE(grant_vote, n) \
    FOR_EACH_NODE(replicate_log, n) :: become_leader(n)
#define GATE_ACTIONS(n) \
    FOR_EACH_NODE(request_fence, n) :: receive_fence(n) \
    FOR_EACH_MAJORITY(start_poll, n) FOR_EACH_LARGER_SET(start_poll, n) FOR_EACH_NODE(answer_poll, n)

inline initialize_raft() {
  d_step {
    for (i : 0 .. NODE_COUNT - 1) { term[i] = 1 }
    entry_term[0] = 1; entry_log[0] = 1; entry_acks[0] = ALL_NODES;
    entry_term[1] = 1; entry_log[1] = 3; entry_acks[1] = 1; last_entry[0] = 1
  }
}
