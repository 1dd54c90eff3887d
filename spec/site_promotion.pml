/* A planned promotion: the standby's copy, the terminal halt, and the old site's restarts, power
 * losses and recoveries. Agreement is assumed: the old site's log is one sequence, a correct member
 * has validated each entry, and `recover` keeps what a correct replica's disk has. So is the
 * standby's verification: it stores only entries that a correct replica has.
 *
 * The wrong variants are listed in cases.toml. */

#include "property.pml"

#define LOG_LENGTH 4
#define NONE 0
#define ORDER 1
#define HALT 2
#define RESUME 3
#define TERMINAL_HALT 4
#define TICK 5
/* The generation that the terminal halt names. Each recovery adds 1, and stays below it. */
#define SUCCESSOR_GENERATION 9
#define MAX_GENERATION 3

#define PROMOTED_AFTER_RECOVERY 1
#define TICK_IS_VOID 2

hidden byte promotion_loses_no_order, old_site_stays_fenced;

byte entries[LOG_LENGTH], copy[LOG_LENGTH], committed_count, durable_count, copied_count;
byte generation = 1, halt_generation;
bool is_promoted;
hidden byte offset, last_command, has_terminal_halt;

/* The registry is a function of the log, so a restart and a recovery compute it again. */
inline find_last_command() {
  last_command = NONE;
  for (offset : 0 .. LOG_LENGTH - 1) {
    if
    :: entries[offset] >= HALT && entries[offset] <= TERMINAL_HALT -> last_command = entries[offset]
    :: else
    fi
  }
}

#ifdef VARIANT_FENCE_OF_ONE_GENERATION
#define IS_FENCED (last_command == TERMINAL_HALT && generation == halt_generation)
#else
#define IS_FENCED (last_command == TERMINAL_HALT && generation < SUCCESSOR_GENERATION)
#endif

/* The engines answer halted orders, so an ordinary halt refuses none. */
#if defined(VARIANT_HALTED_ORDERS_COMMIT)
#define IS_VALID(kind) (!IS_FENCED || (kind) == TICK || (kind) == ORDER)
#elif defined(VARIANT_RESUME_ENDS_FENCE)
#define IS_VALID(kind) (!IS_FENCED || (kind) == TICK || (kind) == RESUME)
#else
#define IS_VALID(kind) (!IS_FENCED || (kind) == TICK)
#endif

#ifdef VARIANT_COPY_BEFORE_DURABLE
#define SERVED_COUNT committed_count
#else
#define SERVED_COUNT durable_count
#endif

init {
  byte kind;
end:
  do
  /* Any leader, client or operator proposes any entry, also after the promotion. */
  :: atomic {
       committed_count < LOG_LENGTH;
       select (kind : ORDER .. TICK);
       d_step {
         find_last_command();
         if
         :: IS_VALID(kind) ->
            CHECK(old_site_stays_fenced, !is_promoted || kind == TICK);
            MARK_GOAL(TICK_IS_VOID, is_promoted);
            entries[committed_count] = kind;
            committed_count++;
            halt_generation = (kind == TERMINAL_HALT -> generation : halt_generation)
         :: else
         fi;
         kind = 0
       }
     }
  :: d_step { durable_count < committed_count -> durable_count++ }
  /* All hosts lose power, and the operator runs `recover`. */
  :: d_step {
       generation < MAX_GENERATION;
       for (offset : durable_count .. LOG_LENGTH - 1) { entries[offset] = NONE }
       committed_count = durable_count;
       generation++
     }
  :: d_step {
       !is_promoted && copied_count < SERVED_COUNT;
       copy[copied_count] = entries[copied_count];
       copied_count++
     }
  /* `promote` prints "No order is lost" if the copy has the terminal halt. It keeps no other state,
   * so a crash and a repeat are no step. */
  :: d_step {
       !is_promoted;
       has_terminal_halt = false;
       for (offset : 0 .. LOG_LENGTH - 1) {
#ifdef VARIANT_COPY_BEFORE_HALT
         has_terminal_halt = has_terminal_halt || entries[offset] == TERMINAL_HALT
#else
         has_terminal_halt = has_terminal_halt || copy[offset] == TERMINAL_HALT
#endif
       }
       is_promoted = has_terminal_halt;
       for (offset : 0 .. LOG_LENGTH - 1) {
         CHECK(promotion_loses_no_order,
               !is_promoted || entries[offset] != ORDER || copy[offset] == ORDER)
       }
       MARK_GOAL(PROMOTED_AFTER_RECOVERY, is_promoted && generation > halt_generation)
     }
  od
}
