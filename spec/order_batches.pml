/* One client's batch of two firms' orders, and its acknowledgments in both forms.
 *
 * The agreement model supplies one log, whose entries a lying leader chooses. The first firm is
 * faulty: it may have another version of its order committed, and may send a batch of its own, with
 * the same number, over another connection. Replica 2 sends the client any acknowledgment. */

#include "property.pml"

#define LOG_LENGTH 3
#define LIAR 2

#define ACCEPTED_IN_BOTH_FORMS 1
#define ACCEPTED_BESIDE_OTHER_VERSION 2

/* The client's batch is FIRST, SECOND. The faulty firm's own one is FIRST, FOREIGN. */
#define FIRST 1
#define SECOND 2
#define FIRST_VARIANT 3
#define FOREIGN 4

hidden byte accepted_order_is_in_log;

/* From index 1. The element after the log is 0. */
byte entries[LOG_LENGTH + 2];
/* For each replica and each of the client's two orders, the index in each form; 0 for none. */
typedef Acknowledged { byte whole[2]; byte single[2] };
Acknowledged received[3];
hidden byte whole_count, single_count, replica_count, source;

inline check_order(offset, index) {
  whole_count = 0;
  single_count = 0;
  replica_count = 0;
  for (source : 0 .. 2) {
    whole_count = whole_count + (received[source].whole[offset] == index);
    single_count = single_count + (received[source].single[offset] == index);
    replica_count = replica_count +
      (received[source].whole[offset] == index || received[source].single[offset] == index)
  }
#ifdef VARIANT_FORMS_COUNT_SEPARATELY
  replica_count = whole_count + single_count;
#endif
  CHECK(accepted_order_is_in_log,
        replica_count < 2 || (index <= LOG_LENGTH && entries[index] == FIRST + offset));
  MARK_GOAL(ACCEPTED_IN_BOTH_FORMS, replica_count == 2 && whole_count == 1 && single_count == 1 &&
            received[LIAR].whole[offset] == 0 && received[LIAR].single[offset] == 0);
  MARK_GOAL(ACCEPTED_BESIDE_OTHER_VERSION, replica_count == 2 && entries[1] == FIRST_VARIANT)
}

inline receive_whole(replica, index) {
  received[replica].whole[0] = index;
  received[replica].whole[1] = index + 1;
  check_order(0, index);
  check_order(1, (index + 1))
}

inline receive_single(replica, offset, index) {
  received[replica].single[offset] = index;
  check_order(offset, index)
}

#if defined(VARIANT_BATCH_MATCHES_BY_SESSIONS)
#define HAS_CLIENTS_BATCH(index) \
  ((entries[index] == FIRST || entries[index] == FIRST_VARIANT) && entries[index + 1] == SECOND)
#elif defined(VARIANT_ACKNOWLEDGMENT_GOES_TO_THE_SLOT)
/* The client's connection owns the slot of FIRST, so it also gets the other batch's answer. */
#define HAS_CLIENTS_BATCH(index) \
  (entries[index] == FIRST && (entries[index + 1] == SECOND || entries[index + 1] == FOREIGN))
#elif defined(VARIANT_BATCH_MAY_BE_SPLIT)
#define HAS_CLIENTS_BATCH(index) (index == 1 && entries[1] == FIRST && entries[3] == SECOND)
#else
#define HAS_CLIENTS_BATCH(index) (entries[index] == FIRST && entries[index + 1] == SECOND)
#endif

active proctype cluster() {
  byte index, entry, replica;
  atomic {
    for (index : 1 .. LOG_LENGTH) {
      select (entry : FIRST .. FOREIGN);
      entries[index] = entry
    }
    index = 0;
    entry = 0
  }
end:
  do
  :: atomic {
      select (replica : 0 .. 2);
      select (index : 1 .. LOG_LENGTH);
      if
      :: replica == LIAR || HAS_CLIENTS_BATCH(index) -> d_step { receive_whole(replica, index) }
      /* The client compares the digest of a single acknowledgment with its own. */
      :: replica == LIAR || entries[index] == FIRST -> d_step { receive_single(replica, 0, index) }
      :: replica == LIAR || entries[index] == SECOND -> d_step { receive_single(replica, 1, index) }
      :: true
      fi;
      replica = 0;
      index = 0
    }
  od
}
