/* One routing key in a market of independent logs, and the commands move-keys, halt, close-day and
 * resume. A command may be interrupted after any step, and any partition may fail to answer its
 * queries. With two operators, commands overlap and a partition may also be closed by itself, and
 * only key_has_one_owner_per_day holds. The wrong variants are listed in cases.toml. */

#include "property.pml"

#define PARTITION_COUNT 3
#ifndef OPERATOR_COUNT
#define OPERATOR_COUNT 1
#endif
#ifndef LAST_DAY
#define LAST_DAY 3
#endif

#define KEY_MOVED 1
#define MOVE_WITHDRAWN 2

hidden byte key_has_one_owner_per_day, key_has_owner, one_owner_trades;
hidden byte member, operator_id, first_day, count, trading_count;

/* The owner of the key in each partition's table: today, and after its next close. */
byte day[PARTITION_COUNT] = 1, today[PARTITION_COUNT], next[PARTITION_COUNT];
/* These are sets of partitions. */
byte halted;
/* By day, those that have owned the key. */
byte owners[LAST_DAY + 1];
/* By operator, those in which no other command has committed since its query. */
byte unchanged[OPERATOR_COUNT];

#define ALL 7
#define HAS(set, partition) (((set) >> (partition)) & 1)
#define FOR_PARTITIONS for (member : 0 .. PARTITION_COUNT - 1)
#define IS_SINGLE(set) (((set) & ((set) - 1)) == 0)
/* Of a partition's table after the first close that any of the queried ones has missed. */
#define OWNER(partition) (HAS(late, partition) -> next[partition] : today[partition])

inline finish_command(partition) {
  for (operator_id : 0 .. OPERATOR_COUNT - 1) {
    unchanged[operator_id] = unchanged[operator_id] & ~((operator_id != _pid) << partition)
  }
  count = 0;
  trading_count = 0;
  FOR_PARTITIONS {
    count = count + (day[member] >= day[partition]);
    trading_count = trading_count + (today[member] == member && !HAS(halted, member))
  }
  owners[day[partition]] = owners[day[partition]] | ((today[partition] == partition) << partition);
  CHECK(key_has_one_owner_per_day, IS_SINGLE(owners[day[partition]]));
#if OPERATOR_COUNT == 1
  CHECK(key_has_owner, day[partition] == 1 || count < PARTITION_COUNT || owners[day[partition]]);
  CHECK(one_owner_trades, trading_count <= 1);
#endif
  MARK_GOAL(KEY_MOVED, owners[2] == 2 && owners[3] == 1)
}

inline close_partition(partition) {
  day[partition]++;
  today[partition] = next[partition];
  finish_command(partition)
}

inline choose_partition(set) {
  if
  :: HAS(set, 0) -> partition = 0
  :: HAS(set, 1) -> partition = 1
  :: HAS(set, 2) -> partition = 2
  fi
}

/* Reads the partitions of `reached`. */
inline query_partitions() {
  unchanged[_pid] = ALL;
  last_day = 0;
  first_day = LAST_DAY;
  FOR_PARTITIONS {
    last_day = MAX(last_day, HAS(reached, member) * day[member]);
    first_day = (HAS(reached, member) -> MIN(first_day, day[member]) : first_day)
  }
  late = 0;
  has_moves = false;
  tables = 0;
  next_tables = 0;
  closed_tables = 0;
  FOR_PARTITIONS {
    if
    :: HAS(reached, member) ->
      late = late | ((day[member] == first_day && first_day < last_day) << member);
      has_moves = has_moves || today[member] != next[member];
      tables = tables | (1 << OWNER(member));
      next_tables = next_tables | (1 << next[member]);
      closed_tables = closed_tables | ((!HAS(late, member)) << today[member])
    :: else
    fi
  }
}

#ifdef VARIANT_TAKE_FIRST
#define MAY_LOG remaining
#else
/* The target is the last to log a move. */
#define MAY_LOG (remaining & ~((!IS_SINGLE(remaining)) << target))
#endif
#ifdef VARIANT_NO_COMMAND_NUMBER
#define UNCHANGED ALL
#else
#define UNCHANGED unchanged[_pid]
#endif

/* Also an interruption. */
#define END_COMMAND atomic { \
    partition = 0; target = 0; reached = 0; remaining = 0; last_day = 0; closing_day = 0; late = 0; \
    tables = 0; next_tables = 0; closed_tables = 0; has_moves = false; unchanged[_pid] = 0; \
    goto next_command \
  }

inline log_moves() {
  do
  :: atomic {
      choose_partition(MAY_LOG & UNCHANGED);
      d_step {
        next[partition] = target;
        remaining = remaining & ~(1 << partition);
        unchanged[_pid] = unchanged[_pid] & remaining;
        finish_command(partition);
        partition = 0
      }
    }
#if OPERATOR_COUNT == 1
  :: remaining == 0 -> break
#endif
  :: END_COMMAND
  od
}

active [OPERATOR_COUNT] proctype run_operator() {
  byte partition, target, reached, remaining, last_day, closing_day, late;
  /* The sets of the owners that the tables name. */
  byte tables, next_tables, closed_tables;
  bool has_moves;

next_command:
  if
  :: atomic {  /* move-keys */
      choose_partition(ALL);
      d_step {
        target = partition;
        reached = ALL;
        query_partitions();
        remaining = (late == 0 && next_tables != 1 << target -> ALL : 0);
#ifdef VARIANT_SKIP_LOGGED_MOVE
        FOR_PARTITIONS { remaining = remaining & ~((next[member] == target) << member) }
#endif
        tables = 0; next_tables = 0; closed_tables = 0; has_moves = false; late = 0;
        reached = 0; last_day = 0; partition = 0; unchanged[_pid] = remaining
      }
    }
    log_moves()
#if OPERATOR_COUNT == 1
  :: atomic {  /* halt */
      choose_partition(ALL);
      halted = halted | (1 << partition)
    }
  :: atomic {  /* resume */
      select(reached : 1 .. ALL);
      d_step { query_partitions(); skip }
      choose_partition(ALL);
      if
#ifdef VARIANT_RESUME_UNCHECKED_PARTITION
      :: !has_moves || (reached == ALL && late == 0) ->
#else
      :: HAS(reached, partition) && (!has_moves || (reached == ALL && late == 0)) ->
#endif
        d_step { halted = halted & ~(1 << partition); finish_command(partition) }
      :: else
      fi
    }
#endif
  :: atomic {  /* close-day */
#if OPERATOR_COUNT == 1
      select(reached : 1 .. ALL);
#else
      reached = ALL;
#endif
      d_step {
        query_partitions();
#ifndef VARIANT_NO_WITHDRAWAL
        if
        :: !IS_SINGLE(tables) && IS_SINGLE(closed_tables) ->
          target = closed_tables >> 1;
#ifdef VARIANT_WITHDRAW_WHERE_LOGGED
          FOR_PARTITIONS { remaining = remaining | ((OWNER(member) != target) << member) }
#else
          remaining = late
#endif
        :: else
        fi
#endif
        tables = 0; closed_tables = 0;
#if OPERATOR_COUNT > 1
        next_tables = 0; has_moves = false; late = 0; last_day = 0;
        unchanged[_pid] = remaining
#endif
      }
    }
    if
#if OPERATOR_COUNT == 1
    :: remaining == 0
#endif
    :: remaining != 0 && reached == ALL && (OPERATOR_COUNT > 1 || (late & ~halted) == 0) ->
      log_moves();
#if OPERATOR_COUNT == 1
      skip;
      d_step { query_partitions(); MARK_GOAL(MOVE_WITHDRAWN, true) }
#endif
    :: END_COMMAND
    fi;
#if OPERATOR_COUNT == 1
    if
    :: late != 0 -> closing_day = last_day - 1
    :: last_day < LAST_DAY && (!has_moves || (reached == ALL
#ifndef VARIANT_CLOSE_WITHOUT_HALT
         && halted == ALL
#endif
#ifndef VARIANT_CLOSE_INCOMPLETE_MOVE
         && IS_SINGLE(next_tables)
#endif
       )) -> closing_day = last_day
    :: END_COMMAND
    fi;
    do
    :: atomic {
        choose_partition(reached);
        if
        :: d_step { day[partition] <= closing_day -> close_partition(partition); skip }
        :: else
        fi;
        partition = 0
      }
    :: break
    od
#endif
  fi;
  END_COMMAND
}

#if OPERATOR_COUNT > 1
/* close-day --partition */
active proctype close_partitions() {
  byte partition;
  do
  :: atomic {
      choose_partition(ALL);
      d_step {
        if
        :: day[partition] < LAST_DAY -> close_partition(partition)
        :: else
        fi;
        partition = 0
      }
    }
  od
}
#endif
