/*
 * Safety of the evidence that opens a recovery gate beside a dead voter, among three voters.
 *
 * Node SUBJECT saves an image of its machine at any time, and restarts MAX_RESTARTS times: with or
 * without a reboot, on its present disk or on that image. With CLEAN_STOP it can stop cleanly
 * once. With POWER_LOSS the other nodes also lose their gates, and an operator confirms disks.
 *
 * The voter mark is written before every promise, so the model copies it when the process ends.
 *
 * Each WITHOUT_ macro removes one rule, and must make the check fail.
 */
#define NODE_COUNT 3
#ifndef SUBJECT
#define SUBJECT 1
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 2
#endif
#define IS_POLL_QUORUM(mask) ((mask) == ALL_NODES)

byte token_holders;  /* bit mask of the witnesses that hold the unclaimed stop token */
byte fence_leader;   /* bit mask */

#define ON_FENCE_REQUEST(leader) fence_leader = BIT(leader)
#ifdef WITHOUT_REVOCATION_BY_FENCE
#define ON_FENCE_COMMIT fence_leader = 0
#else
#define ON_FENCE_COMMIT token_holders = token_holders & ~fence_leader; fence_leader = 0
#endif

#include "raft.h"

typedef Mark { bit is_valid; bit has_voted; bit has_stop; byte mark_term, entry, mark_floor }

Mark mark;       /* in the machine's memory */
Mark stop_mark;  /* what the clean stop wrote into the data directory */
Mark image;      /* has_stop tells whether the image includes stop_mark */
bit has_stop_file, is_stopped, is_disk_old, has_lost_power;
byte restart_count, token_term, witnesses;
byte answered;   /* bit mask of the witnesses that have answered the present process */

inline copy_state(target) {
  target.is_valid = 1; target.mark_term = term[SUBJECT]; target.has_voted = HAS(voted, SUBJECT);
  target.entry = last_entry[SUBJECT]; target.mark_floor = floor[SUBJECT]
}

inline clear_mark(target) {
  target.is_valid = 0; target.has_voted = 0; target.has_stop = 0;
  target.mark_term = 0; target.entry = 0; target.mark_floor = 0
}

inline adopt_vote(source) {
#ifdef WITHOUT_MARKED_VOTE
  skip
#else
  raise_term(SUBJECT, source.mark_term);
  voted = voted | (source.has_voted && source.mark_term == term[SUBJECT] -> BIT(SUBJECT) : 0)
#endif
}

inline close_gate(n) {
  closed = closed | BIT(n); leaders = leaders & ~BIT(n); confirmed = confirmed & ~BIT(n);
  votes[n] = 0; floor[n] = 0; fence[n] = 0;
  poll_pending[n] = 0; poll_term[n] = 0; poll_best[n] = 0; poll_current[n] = 0
}

/* Other images have no stop_mark, so the model without CLEAN_STOP covers them. */
#ifdef CLEAN_STOP
#define CAN_SAVE_IMAGE has_stop_file
#else
#define CAN_SAVE_IMAGE true
#endif

inline save_image() {
  d_step {
    CAN_SAVE_IMAGE && !image.is_valid && restart_count < MAX_RESTARTS ->
    printf("node %d saves an image\n", SUBJECT);
    copy_state(image); image.mark_floor = 0; image.has_stop = has_stop_file
  }
}

inline restart_process(is_restored, is_rebooted) {
  d_step {
    restart_count < MAX_RESTARTS && (!is_restored || image.is_valid) ->
    printf("node %d restarts with is_restored=%d and is_rebooted=%d\n",
        SUBJECT, is_restored, is_rebooted);
    if
    :: !HAS(closed, SUBJECT) ->
       is_disk_old = is_disk_old && !ALLOWS(SUBJECT, last_entry[SUBJECT]);
       copy_state(mark); mark.has_stop = 0
    :: else -> mark.mark_term = term[SUBJECT]; mark.has_voted = HAS(voted, SUBJECT)
    fi;
    if
    :: is_restored ->
       term[SUBJECT] = image.mark_term; last_entry[SUBJECT] = image.entry;
       voted = (voted & ~BIT(SUBJECT)) | (image.has_voted -> BIT(SUBJECT) : 0);
       has_stop_file = image.has_stop; is_disk_old = 1
    :: else
    fi;
    if
#ifdef WITHOUT_BOOT_CHECK
    :: is_rebooted -> copy_state(mark)
#else
    :: is_rebooted || !mark.is_valid -> clear_mark(mark)
#endif
    :: else
    fi;
    close_gate(SUBJECT);
    if
    :: mark.is_valid -> adopt_vote(mark)
    :: !mark.is_valid && has_stop_file -> adopt_vote(stop_mark)
    :: else
    fi;
    restart_count++; answered = 0; is_stopped = 0; fence_leader = 0;
    /* This forgets what no later step reads, and so merges states. */
#ifndef POWER_LOSS
    is_disk_old = 0;
#endif
    if :: restart_count == MAX_RESTARTS -> clear_mark(image) :: else fi;
    if
    :: restart_count == MAX_RESTARTS && (mark.is_valid || !has_stop_file) ->
       clear_mark(stop_mark); token_holders = 0; token_term = 0
    :: else
    fi;
    skip
  }
}

#ifdef WITHOUT_LEADER_AS_WITNESS
#define INCLUDES_LEADER(mask) true
#else
#define INCLUDES_LEADER(mask) (((mask) & leaders) != 0)
#endif
#define CAN_WITNESS(mask, n) (!HAS(mask, n) || (!HAS(closed, n) && term[n] == term[SUBJECT]))

/* With the subject, every such set is a majority. */
inline deposit_token(unused, mask) {
  d_step {
    witnesses == 0 && restart_count < MAX_RESTARTS && !has_lost_power && !HAS(closed, SUBJECT) &&
        !HAS(mask, SUBJECT) && INCLUDES_LEADER(mask) &&
        CAN_WITNESS(mask, 0) && CAN_WITNESS(mask, 1) && CAN_WITNESS(mask, 2) ->
    printf("node %d deposits its token at the nodes of mask %d\n", SUBJECT, mask);
    witnesses = mask; token_holders = mask; token_term = term[SUBJECT];
    answered = ALL_NODES  /* Only this process knows the token. */
  }
}

inline stop_cleanly() {
  d_step {
    answered == ALL_NODES && !HAS(closed, SUBJECT) ->
    printf("node %d stops cleanly\n", SUBJECT);
    copy_state(stop_mark); copy_state(mark); mark.has_stop = 1;
    close_gate(SUBJECT);
    has_stop_file = 1; is_stopped = 1; answered = 0
  }
}

#ifdef WITHOUT_TOKEN_TERM
#define IS_TOKEN_VALID(n) HAS(token_holders, n)
#else
#define IS_TOKEN_VALID(n) (HAS(token_holders, n) && term[n] == token_term)
#endif
#define IS_WAITING (HAS(closed, SUBJECT) && !is_stopped)

/* A process with an exact mark revokes the token. One without it claims the token. */
inline ask_witness(unused, n) {
  d_step {
    IS_WAITING && HAS(witnesses & ~answered, n) &&
        (mark.is_valid -> mark.has_stop : has_stop_file && IS_TOKEN_VALID(n)) ->
    printf("node %d answers node %d as a witness\n", n, SUBJECT);
    answered = answered | BIT(n);
#ifdef WITHOUT_SINGLE_CLAIM
    token_holders = (mark.is_valid -> token_holders & ~BIT(n) : token_holders)
#else
    token_holders = token_holders & ~BIT(n)
#endif
  }
}

#ifdef WITHOUT_MARKED_ENTRY
#define REACHES(source) true
#else
#define REACHES(source) (!IS_BEFORE(last_entry[SUBJECT], source.entry))
#endif
#ifdef WITHOUT_MARKED_FLOOR
#define FLOOR(source) 0
#else
#define FLOOR(source) source.mark_floor
#endif
#ifdef WITHOUT_REVOCATION_BY_MARK
#define IS_TOKEN_REVOKED true
#else
#define IS_TOKEN_REVOKED (!mark.has_stop || answered != 0)
#endif
#ifdef WITHOUT_ALL_WITNESSES
#define IS_TOKEN_CLAIMED (answered != 0)
#else
#define IS_TOKEN_CLAIMED (answered == witnesses)
#endif

inline open_by_mark() {
  d_step {
    IS_WAITING && mark.is_valid && REACHES(mark) && IS_TOKEN_REVOKED ->
    open_gate(SUBJECT, FLOOR(mark));
    clear_mark(mark); answered = 0
  }
}

inline open_by_stop_file() {
  d_step {
    IS_WAITING && !mark.is_valid && has_stop_file && REACHES(stop_mark) && IS_TOKEN_CLAIMED ->
    open_gate(SUBJECT, FLOOR(stop_mark));
    answered = 0
  }
}

/* The subject restarts separately, so that its disk can be restored meanwhile. */
inline lose_power() {
  d_step {
    !has_lost_power && HAS(closed, SUBJECT) && !mark.is_valid ->
    printf("all nodes lose power\n");
    for (j : 0 .. NODE_COUNT - 1) { close_gate(j) }
    has_lost_power = 1
  }
}

#ifdef WITHOUT_TRUE_CONFIRMATION
#define IS_RESTORED(n) false
#else
#define IS_RESTORED(n) ((n) == SUBJECT && is_disk_old)
#endif

inline confirm_disk(unused, n) {
  d_step {
    has_lost_power && !IS_CURRENT(n) && !IS_RESTORED(n) ->
    printf("the operator confirms the disk of node %d\n", n);
    confirmed = confirmed | BIT(n)
  }
}

init {
  initialize_raft();
end:
  do
  ALL_RAFT_ACTIONS
  :: save_image()
  :: restart_process(0, 0) :: restart_process(0, 1) :: restart_process(1, 0) :: restart_process(1, 1)
  :: open_by_mark()
#ifdef POWER_LOSS
  :: lose_power() FOR_EACH_NODE(confirm_disk, 0)
  GATE_ACTIONS(0) GATE_ACTIONS(1) GATE_ACTIONS(2)
#else
  GATE_ACTIONS(SUBJECT)
#endif
#ifdef CLEAN_STOP
  :: deposit_token(0, 1) :: deposit_token(0, 2) :: deposit_token(0, 4) FOR_EACH_MAJORITY(deposit_token, 0)
  :: stop_cleanly() FOR_EACH_NODE(ask_witness, 0) :: open_by_stop_file()
#endif
  od
}
