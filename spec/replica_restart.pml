/* One replica's start-up, shutdown and epochs, under kill -9 at every step, power loss, a wiped
 * disk, and a disk restored from a backup that was taken at any step.
 *
 * The protocol state is a version number that grows with every message that the replica sends.
 * Property: a replica that acts as intact has the version of the last message that it ever sent.
 * The agreement model covers what a recovering replica may do, and overlapping_restart.pml covers
 * nonces and starts that overlap. */

#ifndef START_LIMIT
#define START_LIMIT 4
#endif
#ifndef BACKUP_LIMIT
#define BACKUP_LIMIT 2
#endif

/* Values of GOAL. */
#define INTACT_FROM_BUFFER 1
#define INTACT_FROM_RECORD 2
#define REJOINED 3

#include "property.pml"

#define MEMNODE_COUNT 3
#define LOST_VERSION 0

typedef Disk {
  bit is_present;
  bit is_marked_recovering;
  byte epoch;
  bit has_record;  /* the shutdown record */
  byte record_epoch;
  byte record_version
}

typedef Buffer {
  bit is_complete;
  bit is_marked_recovering;
  byte epoch;
  byte version
}

mtype = {
  STOPPED, CLAIMING, MARKING, STORING_EPOCH, LOADING_BUFFER, REMOVING_RECORD, RAISING_EPOCH,
  RUNNING, UNMARKING, REMOVING_BUFFER
}

Disk disk, backup;
Buffer buffer;
byte node_counters[MEMNODE_COUNT], node_epochs[MEMNODE_COUNT];
byte sent_version = 1;  /* history variable */
byte start_count, backup_count;

/* The process's own memory. */
mtype phase = STOPPED;
byte answered_nodes, read_epoch, epoch;
bit is_recovering, has_sent;

hidden byte intact_state_is_current, swapped_value;

#define HAS_ANSWERED(node) ((answered_nodes >> (node)) & 1)
#define HAS_QUORUM (HAS_ANSWERED(0) + HAS_ANSWERED(1) + HAS_ANSWERED(2) >= 2)

#define COPY_DISK(target, source) \
  target.is_present = source.is_present; \
  target.is_marked_recovering = source.is_marked_recovering; \
  target.epoch = source.epoch; \
  target.has_record = source.has_record; \
  target.record_epoch = source.record_epoch; \
  target.record_version = source.record_version

inline remove_record() {
  disk.has_record = false;
  disk.record_epoch = 0;
  disk.record_version = LOST_VERSION
}

inline remove_buffer() {
  buffer.is_complete = false;
  buffer.is_marked_recovering = false;
  buffer.epoch = 0;
  buffer.version = LOST_VERSION
}

inline swap_values(left, right) {
  swapped_value = left;
  left = right;
  right = swapped_value
}

inline order_nodes(first, second) {
  if
  :: node_epochs[first] > node_epochs[second] ||
     (node_epochs[first] == node_epochs[second] && node_counters[first] > node_counters[second]) ->
    swap_values(node_epochs[first], node_epochs[second]);
    swap_values(node_counters[first], node_counters[second])
  :: else
  fi
}

/* Between two rounds of requests the nodes are symmetric, so sorting them merges equal states. */
inline forget_answers() {
  order_nodes(0, 1);
  order_nodes(1, 2);
  order_nodes(0, 1);
  answered_nodes = 0
}

inline stop_process() {
  phase = STOPPED;
  forget_answers();
  read_epoch = 0;
  epoch = 0;
  is_recovering = false;
  has_sent = false
}

inline claim_counter(node) {
  answered_nodes = answered_nodes | 1 << node;
  node_counters[node] = epoch;
#ifndef VARIANT_NO_EPOCH_READ
  read_epoch = MAX(read_epoch, node_epochs[node])
#endif
}

inline raise_node_epoch(node) {
  answered_nodes = answered_nodes | 1 << node;
  node_counters[node] = epoch;
  node_epochs[node] = epoch
}

#ifdef VARIANT_RECORD_JUDGED_BY_DISK_EPOCH
#define RECORD_EPOCH disk.epoch
#else
#define RECORD_EPOCH disk.record_epoch
#endif
#ifdef VARIANT_MARK_ONLY_ON_DISK
#define IS_MARKED disk.is_marked_recovering
#else
#define IS_MARKED (disk.is_marked_recovering || buffer.is_marked_recovering)
#endif
#ifdef VARIANT_OLD_DISK_IS_INTACT
#define REQUIRED_EPOCH 0
#else
#define REQUIRED_EPOCH read_epoch
#endif
#define IS_INTACT \
  (disk.is_present && !IS_MARKED && disk.epoch >= REQUIRED_EPOCH && \
   (buffer.is_complete -> buffer.epoch >= REQUIRED_EPOCH \
                        : (disk.has_record && RECORD_EPOCH >= REQUIRED_EPOCH)))

/* The counter exceeds the stored epochs and those of two nodes. */
#define STORED_EPOCH MAX(MAX(disk.epoch, disk.record_epoch), buffer.epoch)
#define CAN_START (phase == STOPPED && start_count < START_LIMIT)
#define CAN_CLAIM(node) (phase == CLAIMING && !HAS_QUORUM && node_counters[node] < epoch)

inline start_process(first, second) {
  start_count++;
  epoch = MAX(STORED_EPOCH, MAX(node_counters[first], node_counters[second])) + 1;
  phase = CLAIMING
}

inline classify_state() {
  is_recovering = !IS_INTACT;
  MARK_GOAL(INTACT_FROM_BUFFER + !buffer.is_complete, !is_recovering && sent_version > 1);
  read_epoch = 0;
  forget_answers();
  phase = (is_recovering -> MARKING : STORING_EPOCH)
}

/* A recovering replica starts with an empty buffer. An intact one keeps a buffer that survived,
 * and otherwise moves the shutdown record into a new one. */
inline load_buffer() {
  if
  :: is_recovering -> buffer.version = LOST_VERSION
  :: !is_recovering && !buffer.is_complete -> buffer.version = disk.record_version
  :: else
  fi;
  buffer.is_complete = true;
  buffer.is_marked_recovering = is_recovering;
  buffer.epoch = epoch
}

#define CAN_RAISE(node) (phase == RAISING_EPOCH && node_counters[node] <= epoch)

inline send_message() {
  CHECK(intact_state_is_current, buffer.version == sent_version);
  sent_version++;
  buffer.version = sent_version;
  has_sent = true
}

/* The record carries the last epoch that this run stored, even if no node holds it. */
inline write_record() {
  disk.has_record = true;
  disk.record_epoch = epoch;
  disk.record_version = buffer.version
}

active proctype run_replica() {
  d_step {
    disk.is_present = true;
    disk.has_record = true;  /* the genesis record */
    disk.record_version = sent_version
  }
  do
  :: d_step { CAN_START -> start_process(0, 1) }
  :: d_step { CAN_START -> start_process(0, 2) }
  :: d_step { CAN_START -> start_process(1, 2) }
  :: d_step { CAN_CLAIM(0) -> claim_counter(0) }
  :: d_step { CAN_CLAIM(1) -> claim_counter(1) }
  :: d_step { CAN_CLAIM(2) -> claim_counter(2) }
#ifdef VARIANT_ACCEPT_OLD_ANSWER
  /* The link repeats node 2's answer to the first start, which showed epoch 0. */
  :: d_step { phase == CLAIMING && start_count > 1 -> answered_nodes = answered_nodes | 4 }
#endif
  :: d_step { phase == CLAIMING && HAS_QUORUM -> classify_state() }
  :: d_step { phase == MARKING -> disk.is_marked_recovering = true; phase = STORING_EPOCH }
  :: d_step {
      phase == STORING_EPOCH -> disk.is_present = true; disk.epoch = epoch; phase = LOADING_BUFFER
    }
  :: d_step { phase == LOADING_BUFFER -> load_buffer(); phase = REMOVING_RECORD }
  :: d_step {
      phase == REMOVING_RECORD ->
#ifndef VARIANT_KEEP_RECORD
      remove_record();
#endif
      phase = RAISING_EPOCH
    }
  :: d_step { CAN_RAISE(0) -> raise_node_epoch(0) }
  :: d_step { CAN_RAISE(1) -> raise_node_epoch(1) }
  :: d_step { CAN_RAISE(2) -> raise_node_epoch(2) }
  :: d_step { phase == RAISING_EPOCH && HAS_QUORUM -> forget_answers(); phase = RUNNING }
  :: d_step { phase == RUNNING && !is_recovering && !has_sent -> send_message() }
  /* Rejoining through a full view supersedes everything that the replica sent before. */
  :: d_step {
      phase == RUNNING && is_recovering ->
      sent_version++;
      buffer.version = sent_version;
      buffer.is_marked_recovering = false;
      phase = UNMARKING
    }
  :: d_step {
      phase == UNMARKING ->
      MARK_GOAL(REJOINED, true);
      disk.is_marked_recovering = false;
      is_recovering = false;
      phase = RUNNING
    }
  :: d_step {
      phase == RUNNING || phase == RAISING_EPOCH -> write_record(); phase = REMOVING_BUFFER
    }
  :: d_step { phase == REMOVING_BUFFER -> remove_buffer(); stop_process() }
  od
}

active proctype inject_faults() {
  do
  :: d_step { phase != STOPPED -> stop_process() }
  :: d_step { phase == STOPPED && start_count > 0 -> remove_buffer() }
  :: d_step {
      phase == STOPPED && start_count > 0 ->
      remove_record();
      disk.is_present = false;
      disk.is_marked_recovering = false;
      disk.epoch = 0
    }
  :: d_step { backup_count < BACKUP_LIMIT -> backup_count++; COPY_DISK(backup, disk) }
  :: d_step { phase == STOPPED && backup_count > 0 -> COPY_DISK(disk, backup) }
  od
}
