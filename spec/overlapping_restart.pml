/* Processes of one replica that overlap, against three memory nodes.
 *
 * Each process starts with an empty disk or with a copy of the files of any earlier process, claims
 * a counter, stores it as its epoch, and raises it. It may pause forever at any step, which covers
 * its kill and its late messages, and it may claim again at any time, also while it runs. A node
 * may lose its state and copy that of the other two.
 *
 * Each process that completes a raise votes once, and so gives its files a new version.
 * Properties: no two processes store one epoch, and the files of an intact process have the version
 * of the highest lower epoch in which any process votes, before or after it. */

#ifndef PROCESS_COUNT
#define PROCESS_COUNT 2
#endif
#ifndef COUNTER_LIMIT
#define COUNTER_LIMIT 3
#endif
#ifndef REJOIN_LIMIT
#define REJOIN_LIMIT 0
#endif

/* Values of GOAL. */
#define INTACT_AFTER_INTERRUPTED_START 1
#define INTACT_ABOVE_FOREIGN_EPOCH 2
#define OUTDATED_COPY_IS_RECOVERING 3

#include "property.pml"

#define MEMNODE_COUNT 3
#define NO_NONCE 0
#define NONCE (_pid + 1)
#define LOST_VERSION 255

typedef Node {
  byte counter;
  byte nonce;
  byte epoch
}

mtype = { STOPPED, CLAIMING, RAISING, RUNNING }

typedef Process {
  mtype phase = STOPPED;
  byte counter;
  byte answered_nodes;  /* those that granted the claim, or then those that accepted the raise */
  bit has_seen_higher_epoch;
  /* Its files. The version is the epoch of their last vote. */
  byte epoch;
  byte version
}

Node nodes[MEMNODE_COUNT];
Process processes[PROCESS_COUNT];
byte rejoin_count;

/* History variables, by epoch. */
bit is_stored[COUNTER_LIMIT + 1], has_vote[COUNTER_LIMIT + 1];
byte continued_versions[COUNTER_LIMIT + 1];

hidden byte epoch_is_unique, intact_state_is_current, loop_index, last_version;

#define SELF processes[_pid]
#define HAS_ANSWERED(node) ((SELF.answered_nodes >> (node)) & 1)
#ifdef VARIANT_ONE_GRANT
#define GRANT_COUNT 1
#else
#define GRANT_COUNT 2
#endif
#define ANSWER_COUNT (HAS_ANSWERED(0) + HAS_ANSWERED(1) + HAS_ANSWERED(2))
#define OTHER_NODE(node, side) nodes[((node) + (side)) % MEMNODE_COUNT]

#ifdef VARIANT_NO_NONCE
#define IS_GRANTED(node) (nodes[node].counter == SELF.counter)
#else
#define IS_GRANTED(node) (nodes[node].counter == SELF.counter && nodes[node].nonce == NONCE)
#endif
#ifdef VARIANT_EQUAL_CLAIM_REPLACES
#define IS_HIGHER_CLAIM(node) (SELF.counter >= nodes[node].counter)
#else
#define IS_HIGHER_CLAIM(node) (SELF.counter > nodes[node].counter)
#endif
#ifdef VARIANT_RAISE_IGNORES_CLAIM
#define ACCEPTS_RAISE(node) (SELF.counter > nodes[node].epoch)
#else
#define ACCEPTS_RAISE(node) (SELF.counter == nodes[node].counter)
#endif
#if defined(VARIANT_RAISE_IGNORES_CLAIM) || defined(VARIANT_COUNT_RAISE_BELOW_CLAIM)
#define IS_RAISED(node) (nodes[node].epoch == SELF.counter)
#else
#define IS_RAISED(node) (nodes[node].epoch == SELF.counter && nodes[node].counter == SELF.counter)
#endif

inline store_claim(node) {
  if
  :: IS_HIGHER_CLAIM(node) -> nodes[node].counter = SELF.counter; nodes[node].nonce = NONCE
  :: else
  fi
}

inline send_claim(node) {
  store_claim(node);
  if
  :: IS_GRANTED(node) ->
    SELF.answered_nodes = SELF.answered_nodes | 1 << node;
#ifndef VARIANT_JUDGE_BEFORE_CLAIM
    SELF.has_seen_higher_epoch = SELF.has_seen_higher_epoch || nodes[node].epoch > SELF.epoch
#endif
  :: else
  fi
}

inline send_raise(node) {
  store_claim(node);
  forget_nonce();
  if
  :: ACCEPTS_RAISE(node) -> nodes[node].epoch = SELF.counter
  :: else
  fi;
  if
  :: IS_RAISED(node) -> SELF.answered_nodes = SELF.answered_nodes | 1 << node
  :: else
  fi
}

/* Only the pending claim of a process is compared with its nonce, so this merges equal states. */
inline forget_nonce() {
  for (loop_index : 0 .. MEMNODE_COUNT - 1) {
    nodes[loop_index].nonce = (nodes[loop_index].nonce == NONCE -> NO_NONCE : nodes[loop_index].nonce)
  }
  skip
}

/* The rule that chooses a counter only affects progress, so repeated calls reach any. */
inline begin_claim() {
  forget_nonce();
  SELF.counter++;
  SELF.phase = CLAIMING;
  SELF.answered_nodes = 0;
#ifdef VARIANT_JUDGE_BEFORE_CLAIM
  SELF.has_seen_higher_epoch =
    nodes[0].epoch > SELF.epoch || nodes[1].epoch > SELF.epoch || nodes[2].epoch > SELF.epoch
#else
  SELF.has_seen_higher_epoch = false
#endif
}

inline store_epoch() {
  CHECK(epoch_is_unique, !is_stored[SELF.counter]);
  is_stored[SELF.counter] = true;
  MARK_GOAL(OUTDATED_COPY_IS_RECOVERING, SELF.has_seen_higher_epoch && SELF.version == 1);
  MARK_GOAL(INTACT_ABOVE_FOREIGN_EPOCH,
            !SELF.has_seen_higher_epoch && SELF.version == 1 && nodes[0].epoch > SELF.epoch);
  if
  :: SELF.has_seen_higher_epoch -> SELF.version = LOST_VERSION
  :: else
  fi;
  forget_nonce();
  SELF.epoch = SELF.counter;
  SELF.answered_nodes = 0;
  SELF.has_seen_higher_epoch = false;
  SELF.phase = RAISING
}

/* A recovering process rejoins through a full view, which supersedes every earlier vote. */
inline cast_vote() {
  MARK_GOAL(INTACT_AFTER_INTERRUPTED_START, SELF.version == 0 && is_stored[1] && SELF.epoch == 2);
  has_vote[SELF.epoch] = true;
  continued_versions[SELF.epoch] = SELF.version;
  SELF.version = SELF.epoch;
  SELF.answered_nodes = 0;
  SELF.phase = RUNNING;
  last_version = 0;
  for (loop_index : 1 .. COUNTER_LIMIT) {
    if
    :: has_vote[loop_index] ->
      CHECK(intact_state_is_current,
            continued_versions[loop_index] == last_version || continued_versions[loop_index] == LOST_VERSION);
      last_version = loop_index
    :: else
    fi
  }
  skip
}

/* Node epochs make a rejoin atomic, and void the node's earlier answers: see
 * memory_node_restart.pml. A quorum that was complete before is the same as an earlier step. */
inline rejoin_node(node) {
  rejoin_count++;
  nodes[node].epoch = MAX(OTHER_NODE(node, 1).epoch, OTHER_NODE(node, 2).epoch);
#ifdef VARIANT_REJOIN_FORGETS_CLAIM
  nodes[node].counter = nodes[node].epoch;
#else
  nodes[node].counter = MAX(OTHER_NODE(node, 1).counter, OTHER_NODE(node, 2).counter);
#endif
#ifdef VARIANT_REJOIN_COPIES_NONCE
  nodes[node].nonce = (OTHER_NODE(node, 1).counter == nodes[node].counter
                       -> OTHER_NODE(node, 1).nonce : OTHER_NODE(node, 2).nonce);
#else
  nodes[node].nonce = NO_NONCE;
#endif
  for (loop_index : 0 .. PROCESS_COUNT - 1) {
    processes[loop_index].answered_nodes = processes[loop_index].answered_nodes & ~(1 << node)
  }
  skip
}

/* Processes start in the order of their ids. */
#define CAN_START (SELF.phase == STOPPED && (_pid == 0 || processes[_pid - 1].phase != STOPPED))
#define COPY_FILES(source) \
  SELF.epoch = processes[source].epoch; \
  SELF.version = processes[source].version; \
  SELF.counter = SELF.epoch; \
  begin_claim()

/* A copy of the files of a process that goes on to vote in their epoch is a machine image, which
 * counts as lying. So its source has voted already, or else abandons its raise. */
#define IS_COPYABLE(source) \
  (source < _pid && processes[source].phase != RAISING && processes[source].epoch < COUNTER_LIMIT)

active [PROCESS_COUNT] proctype run_process() {
  do
  :: d_step { CAN_START -> begin_claim() }
  :: d_step { CAN_START -> SELF.version = LOST_VERSION; begin_claim() }
  :: d_step { CAN_START && IS_COPYABLE(0) -> COPY_FILES(0) }
  :: d_step { CAN_START && IS_COPYABLE(1) -> COPY_FILES(1) }
  :: d_step { SELF.phase != STOPPED && SELF.counter < COUNTER_LIMIT -> begin_claim() }
  :: d_step { SELF.phase == CLAIMING -> send_claim(0) }
  :: d_step { SELF.phase == CLAIMING -> send_claim(1) }
  :: d_step { SELF.phase == CLAIMING -> send_claim(2) }
  :: d_step { SELF.phase == CLAIMING && ANSWER_COUNT >= GRANT_COUNT -> store_epoch() }
  :: d_step { SELF.phase == RAISING -> send_raise(0) }
  :: d_step { SELF.phase == RAISING -> send_raise(1) }
  :: d_step { SELF.phase == RAISING -> send_raise(2) }
  :: d_step { SELF.phase == RAISING && ANSWER_COUNT >= 2 -> cast_vote() }
  od
}

active proctype inject_faults() {
  do
  :: d_step { rejoin_count < REJOIN_LIMIT -> rejoin_node(0) }
  od
}
