/*
 * Concurrent forced recoveries of nodes that reach each other. Each node is the source of one: it
 * publishes a claim, polls the others one at a time, and then writes its recovery. A claim is in
 * memory, so a restart ends it together with its attempt. At most one recovery is written, and
 * without a restart exactly one.
 *
 * Each WITHOUT_ macro removes one rule, and must make the check fail.
 */
#define NODE_COUNT 3

bool has_claim[NODE_COUNT], has_recovered[NODE_COUNT], has_restarted;
byte recovery_count, finished_count;

active [NODE_COUNT] proctype source() {
  byte peer;
  bool must_poll_again, is_refused;
#ifndef WITHOUT_CLAIM
  has_claim[_pid] = true;
#endif
  do
  :: atomic { has_restarted = true; break }
  :: atomic {
       peer < NODE_COUNT ->
#ifndef WITHOUT_HISTORY_CHECK
       is_refused = is_refused || has_recovered[peer];
#endif
#ifdef WITHOUT_PRECEDENCE
       is_refused = is_refused || (has_claim[peer] && peer != _pid);
#else
       is_refused = is_refused || (has_claim[peer] && peer < _pid);
#endif
#ifndef WITHOUT_REPOLL
       must_poll_again = must_poll_again || (has_claim[peer] && peer > _pid);
#endif
       peer++
     }
#ifdef WITHOUT_EVERY_RESPONDER
  :: atomic { peer < NODE_COUNT -> peer++ }
#endif
  :: peer == NODE_COUNT && is_refused -> break
  :: atomic {
       peer == NODE_COUNT && !is_refused && must_poll_again -> peer = 0; must_poll_again = false
     }
  :: atomic {
       peer == NODE_COUNT && !is_refused && !must_poll_again ->
       printf("node %d recovers\n", _pid);
       has_recovered[_pid] = true; recovery_count++;
       assert(recovery_count == 1);
       break
     }
  od;
  atomic {
    has_claim[_pid] = false; finished_count++;
    assert(finished_count < NODE_COUNT || has_restarted || recovery_count == 1)
  }
}
