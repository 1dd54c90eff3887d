/* The engines' digests in the log. Agreement is assumed: the log is one sequence, a correct member
 * has voted for each entry, and a power loss keeps its durable prefix. One host lies at a time. The
 * operator may retire its key, after which another host lies.
 *
 * The wrong variants are listed in cases.toml. */

#include "property.pml"

#define ENGINE_COUNT 3
#define INDEX_COUNT 3
#define NONE 0
#define TRUE_DIGEST 1
#define FALSE_DIGEST 2

#define CERTIFIED_BESIDE_LIAR 1
#define TRIMMED_AFTER_POWER_LOSS 2

hidden byte certificate_is_true, trimmed_log_has_certificate;

/* Snapshot indexes count from 1. */
typedef Ledger {
  byte digests[ENGINE_COUNT * INDEX_COUNT];
  byte latest_indexes[ENGINE_COUNT];
  byte certified_index
}
#define DIGEST(ledger, engine, index) ledger.digests[(engine) * INDEX_COUNT + (index) - 1]

Ledger committed, durable;
byte liar, trimmed_index;
bool has_replaced_liar, has_lost_power;
hidden byte offset, equal_count;

inline copy_ledger(target, source) {
  for (offset : 0 .. ENGINE_COUNT * INDEX_COUNT - 1) {
    target.digests[offset] = source.digests[offset]
  }
  for (offset : 0 .. ENGINE_COUNT - 1) {
    target.latest_indexes[offset] = source.latest_indexes[offset]
  }
  target.certified_index = source.certified_index
}

#ifdef VARIANT_REPEATED_DIGEST
#define IS_NEW(engine, index) ((index) > committed.certified_index)
#else
#define IS_NEW(engine, index) \
  ((index) > MAX(committed.latest_indexes[engine], committed.certified_index))
#endif

#ifdef VARIANT_ONE_DIGEST
#define QUORUM 1
#else
#define QUORUM 2
#endif

inline apply_digest(engine, index, digest) {
  equal_count = 1;
  for (offset : 0 .. ENGINE_COUNT - 1) {
    equal_count = equal_count + (DIGEST(committed, offset, index) == digest)
  }
  DIGEST(committed, engine, index) = digest;
  committed.latest_indexes[engine] = index;
  if
  :: equal_count >= QUORUM ->
     CHECK(certificate_is_true, digest == TRUE_DIGEST);
     MARK_GOAL(CERTIFIED_BESIDE_LIAR, DIGEST(committed, liar, index) == FALSE_DIGEST);
     committed.certified_index = index
  :: else
  fi
}

#ifdef VARIANT_TRIM_BEFORE_DURABLE
#define TRIM_LIMIT committed.certified_index
#else
#define TRIM_LIMIT durable.certified_index
#endif

init {
  byte sender, engine, index, digest;
end:
  do
  :: atomic {
       select (sender : 0 .. ENGINE_COUNT - 1);
       select (index : 1 .. INDEX_COUNT);
       if
       :: digest = TRUE_DIGEST
       :: sender == liar -> digest = FALSE_DIGEST
       fi;
       /* A member attributes a record to the replica on whose link it arrived. */
       if
       :: engine = sender
#ifdef VARIANT_RELAYED_RECORD
       :: sender == liar -> select (engine : 0 .. ENGINE_COUNT - 1)
#endif
       fi;
       d_step {
         if
         :: IS_NEW(engine, index) -> apply_digest(engine, index, digest)
         :: else
         fi;
         sender = 0; engine = 0; index = 0; digest = 0
       }
     }
  :: d_step { copy_ledger(durable, committed) }
  :: d_step {
       trimmed_index = MAX(trimmed_index, TRIM_LIMIT);
       MARK_GOAL(TRIMMED_AFTER_POWER_LOSS, has_lost_power && trimmed_index == INDEX_COUNT)
     }
  :: d_step {
       copy_ledger(committed, durable);
       has_lost_power = true;
       CHECK(trimmed_log_has_certificate, trimmed_index <= committed.certified_index)
     }
  /* An operator's command returns only once it is durable. */
  :: d_step {
       !has_replaced_liar;
#ifndef VARIANT_KEEP_RETIRED_DIGESTS
       for (offset : 1 .. INDEX_COUNT) { DIGEST(committed, liar, offset) = NONE }
       committed.latest_indexes[liar] = 0;
#endif
       copy_ledger(durable, committed);
       has_replaced_liar = true;
       liar++
     }
  od
}
