/* One routing key in a market of independent logs. Operators run move-keys, close-day and resume.
 * A command reads the partitions one by one, any may fail to answer, and it may be interrupted after
 * any step. Any halt, and any close or resume that the replicas admit without a check, may commit at
 * any time. `recover`, the rebuild of one partition and a promotion return logs to earlier states.
 * The wrong variants are listed in cases.toml. */

#include "property.pml"

#ifndef PARTITION_COUNT
#define PARTITION_COUNT 2
#endif
#ifndef OPERATOR_COUNT
#define OPERATOR_COUNT 1
#endif
#ifndef LAST_DAY
#define LAST_DAY 3
#endif
#ifndef RECOVERY_COUNT
#define RECOVERY_COUNT 0
#endif

#define KEY_MOVED 1
#define MOVE_WITHDRAWN 2
#define LATE_PARTITION_TRADES 3

hidden byte trading_tables_agree, key_trades_in_one_partition_per_day;
hidden byte member, operator_id, owners, trading_count, latest, earliest_day, tables;
hidden byte next_tables, with_moves, unsettled, late;

/* A state is a day, the key's owner in the table of today and after the next close, and two flags. */
#define DAY(state) ((state) >> 6)
#define TODAY(state) (((state) >> 4) & 3)
#define NEXT(state) (((state) >> 2) & 3)
#define HALTED 2
#define AWAITS_CHECK 1
#define SET_NEXT(state, owner) (((state) & ~12) | ((owner) << 2))
#define CLOSE(state) (((DAY(state) + 1) << 6) | (NEXT(state) << 4) | ((state) & 15))
#define RESUME(state) ((state) & ~(HALTED | AWAITS_CHECK))
#define IS_STOPPED(state) (((state) & (HALTED | AWAITS_CHECK)) != 0)
#define HAS_MOVES(state) (TODAY(state) != NEXT(state))
#define IS_UNSETTLED(state) (HAS_MOVES(state) || ((state) & AWAITS_CHECK))
#define HAS_CURRENT_TABLE(state) (!IS_UNSETTLED(state) || !IS_STOPPED(state))
#define RANK(state) (2 * DAY(state) + HAS_CURRENT_TABLE(state))

#ifdef STARTS_PROMOTED
/* A search of three partitions cannot reach a promotion, so this one starts after it. The key had
 * moved from partition 0 to 1 and back, and the copies end on days 2, 1 and 3. */
byte logs[PARTITION_COUNT] = { 145, 68, 192 };
#else
byte logs[PARTITION_COUNT] = 64;
#endif
/* An earlier state of each log, from which a new generation can start. */
byte copies[PARTITION_COUNT] = 64;
/* The rest are sets of partitions. By operator, those in which no other command has committed since
 * its query. */
byte unchanged[OPERATOR_COUNT];
/* Lost, and not rebuilt yet. */
byte lost;
bool has_missed_move;
#ifdef CHECKS_DAYS
/* By day, those that have traded the key. Not for a recovery, which repeats days. */
byte day_owners[LAST_DAY + 1];
#endif
/* The operators whose command has read the cluster.toml files of the current site. */
byte current_operators;

#define ALL ((1 << PARTITION_COUNT) - 1)
#define HAS(set, partition) (((set) >> (partition)) & 1)
#define FOR_PARTITIONS for (member : 0 .. PARTITION_COUNT - 1)
#define IS_SINGLE(set) (((set) & ((set) - 1)) == 0)

inline check_properties() {
  owners = 0;
  trading_count = 0;
  FOR_PARTITIONS {
    if
    :: !IS_STOPPED(logs[member]) && !HAS(lost, member) ->
      trading_count++;
      owners = owners | (1 << TODAY(logs[member]));
#ifdef CHECKS_DAYS
      day_owners[DAY(logs[member])] =
          day_owners[DAY(logs[member])] | ((TODAY(logs[member]) == member) << member);
      CHECK(key_trades_in_one_partition_per_day, IS_SINGLE(day_owners[DAY(logs[member])]))
#endif
    :: else
    fi
  }
  /* So at most one owner trades, and exactly one if all partitions do. */
  CHECK(trading_tables_agree, IS_SINGLE(owners));
  MARK_GOAL(KEY_MOVED, trading_count == PARTITION_COUNT && TODAY(logs[0]) == 1);
  MARK_GOAL(LATE_PARTITION_TRADES, has_missed_move && trading_count == PARTITION_COUNT)
}

inline set_state(partition, state) {
  logs[partition] = state;
  for (operator_id : 0 .. OPERATOR_COUNT - 1) {
    unchanged[operator_id] = unchanged[operator_id] & ~((operator_id != _pid) << partition)
  }
}

inline commit_command(partition, state) {
  set_state(partition, state);
  check_properties()
}

inline choose_partition(set) {
  if
  :: HAS(set, 0) -> partition = 0
  :: HAS(set, 1) -> partition = 1
#if PARTITION_COUNT > 2
  :: HAS(set, 2) -> partition = 2
#endif
  fi
}

/* Summarizes the answers. A partition that has not answered has a state of 0. */
inline compare_answers() {
  latest = 0; earliest_day = LAST_DAY; tables = 0; next_tables = 0; with_moves = 0; unsettled = 0;
  reached = 0; stopped = 0; late = 0;
  FOR_PARTITIONS {
    if
    :: answers[member] != 0 ->
      reached = reached | (1 << member);
      latest = (latest == 0 || RANK(answers[member]) > RANK(latest) -> answers[member] : latest);
      earliest_day = MIN(earliest_day, DAY(answers[member]));
      tables = tables | (1 << TODAY(answers[member]));
      next_tables = next_tables | (1 << NEXT(answers[member]));
      with_moves = with_moves | (HAS_MOVES(answers[member]) << member);
      unsettled = unsettled | ((IS_UNSETTLED(answers[member]) != 0) << member);
      stopped = stopped | (IS_STOPPED(answers[member]) << member)
    :: else
    fi
  }
  FOR_PARTITIONS { late = late | ((HAS(reached, member) && DAY(answers[member]) < DAY(latest)) << member) }
}

#define MOVE 1
#define CLOSE_DAY 2
#define RESUME_TRADING 3
#define COMPLETE_CLOSE 4

#ifdef VARIANT_NO_COMMAND_NUMBER
#define UNCHANGED (ALL & ~lost)
#else
#define UNCHANGED (unchanged[_pid] & ~lost)
#endif

/* Sets the partitions in which the command repeats the state, moves the key, and then closes or resumes. */
inline plan_command() {
  compare_answers();
  if
  :: command == MOVE && reached == ALL && late == 0 ->
    moving = ALL;
#ifndef VARIANT_MOVE_WITHOUT_CONFIRMATION
    confirming = ((unsettled & stopped) != 0) * ALL
#endif
  :: command == COMPLETE_CLOSE ->
    target = TODAY(latest);
    last_day = DAY(latest);
    acting = late & unsettled;
    FOR_PARTITIONS {
      if
      :: HAS(late, member) && TODAY(answers[member]) != target && !HAS(stopped, member) -> reached = 0
#ifndef VARIANT_NO_WITHDRAWAL
      :: HAS(late, member) && NEXT(answers[member]) != target &&
         (TODAY(answers[member]) == target || HAS(stopped, member)) -> moving = late
#endif
      :: else
      fi
    }
    acting = acting | moving;
    if
    :: reached == 0 || (moving != 0 && reached != ALL) -> acting = 0; moving = 0
#ifndef VARIANT_OUTDATED_REFERENCE
    :: reached != ALL && !HAS_CURRENT_TABLE(latest) -> acting = 0; moving = 0
#endif
    :: else
    fi
  :: (command == CLOSE_DAY && unsettled != 0 && reached == ALL && late == 0 && DAY(latest) < LAST_DAY
#ifndef VARIANT_CLOSE_INCOMPLETE_MOVE
     && IS_SINGLE(next_tables)
#endif
#ifndef VARIANT_CLOSE_WITHOUT_HALT
     && (with_moves == 0 || stopped == ALL)
#endif
    ) -> confirming = ALL; acting = ALL; last_day = DAY(latest) + 1
  :: (command == RESUME_TRADING && (unsettled & stopped) != 0 && IS_SINGLE(tables)
     && (with_moves == 0 || late == 0)
#ifndef VARIANT_RESUME_UNCHECKED_PARTITION
     && reached == ALL
#endif
    ) -> confirming = reached; acting = reached
  :: else
  fi;
#ifdef VARIANT_NO_CONFIRMATION
  confirming = 0;
#endif
#ifdef VARIANT_CONFIRM_ONLY_HALTED
  confirming = confirming & stopped;
#endif
  FOR_PARTITIONS { answers[member] = 0 }
  reached = 0; stopped = 0
}

active [OPERATOR_COUNT] proctype run_operator() {
  byte answers[PARTITION_COUNT];
  byte command, partition, target, last_day, reached, stopped, unqueried, moving, confirming, acting;

  do
  :: atomic {
      command == 0;
      if
      :: command = MOVE; choose_partition(ALL); target = partition; partition = 0
      :: command = CLOSE_DAY
      :: command = RESUME_TRADING
      :: command = COMPLETE_CLOSE
      fi;
      unqueried = ALL;
      current_operators = current_operators | (1 << _pid)
    }
  :: atomic {
      choose_partition(unqueried);
      unqueried = unqueried & ~(1 << partition);
      if
      :: !HAS(lost, partition) && HAS(current_operators, _pid) ->
        answers[partition] = logs[partition];
        unchanged[_pid] = unchanged[_pid] | (1 << partition)
      :: skip
      fi;
      partition = 0;
      if
      :: unqueried == 0 -> d_step { plan_command(); skip }
      :: else
      fi
    }
  :: atomic {  /* The target is the last to log a move. */
      choose_partition((confirming == 0) * moving & ~((!IS_SINGLE(moving)) << target) & UNCHANGED);
      d_step {
        MARK_GOAL(MOVE_WITHDRAWN, command == COMPLETE_CLOSE && TODAY(logs[partition]) == target
                                  && HAS_MOVES(logs[partition]));
        moving = moving & ~(1 << partition);
        commit_command(partition, SET_NEXT(logs[partition], target));
        partition = 0
      }
    }
  :: atomic {
      choose_partition(confirming & UNCHANGED);
      d_step {
        confirming = confirming & ~(1 << partition);
        commit_command(partition, logs[partition] | (IS_STOPPED(logs[partition]) * HALTED));
        partition = 0
      }
    }
  :: atomic {
      choose_partition((moving == 0 && confirming == 0) * acting & UNCHANGED);
      d_step {
        if
        :: command == RESUME_TRADING -> commit_command(partition, RESUME(logs[partition]))
        :: command != RESUME_TRADING && DAY(logs[partition]) < last_day ->
          commit_command(partition, CLOSE(logs[partition]))
        :: else
        fi;
        acting = acting & ~((DAY(logs[partition]) >= last_day) << partition);
        partition = 0
      }
    }
  :: d_step {  /* The end, or an interruption. */
      command != 0;
      FOR_PARTITIONS { answers[member] = 0 }
      command = 0; target = 0; last_day = 0; unqueried = 0; moving = 0; confirming = 0; acting = 0;
      unchanged[_pid] = 0;
      current_operators = current_operators & ~(1 << _pid)
    }
  od
}

#ifdef VARIANT_UNCHECKED_CLOSE
#define MAY_CLOSE(state) true
#else
#define MAY_CLOSE(state) (!IS_UNSETTLED(state))
#endif
#ifdef VARIANT_UNCHECKED_RESUME
#define MAY_RESUME(state) true
#else
#define MAY_RESUME(state) HAS_CURRENT_TABLE(state)
#endif

/* What the replicas admit without a check, from any operator and after any delay. */
active proctype log_unchecked_commands() {
  byte partition;
  do
  :: atomic {
      choose_partition(ALL & ~lost);
      if
      :: d_step { commit_command(partition, logs[partition] | HALTED); skip }
      :: d_step { MAY_RESUME(logs[partition]); commit_command(partition, RESUME(logs[partition])); skip }
      :: d_step {
          DAY(logs[partition]) < LAST_DAY && MAY_CLOSE(logs[partition]);
          commit_command(partition, CLOSE(logs[partition]));
          skip
        }
      fi;
      partition = 0
    }
  od
}

#ifdef VARIANT_GENERATION_TRADES
#define START(state, is_late) ((state) & ~AWAITS_CHECK)
#else
#define START(state, is_late) (((state) & ~AWAITS_CHECK) | ((is_late) * AWAITS_CHECK))
#endif

#if RECOVERY_COUNT > 0
active proctype start_generations() {
  byte partition, recovery_count, unqueried;
  bool is_late;
  do
  :: atomic {
      recovery_count < RECOVERY_COUNT;
      choose_partition(ALL);
      copies[partition] = logs[partition];
      partition = 0
    }
  :: atomic {  /* The rebuild of one partition. `recover` is the case in which no other answers. */
      recovery_count < RECOVERY_COUNT;
      choose_partition(ALL);
      lost = 1 << partition;
      unqueried = ALL & ~lost;
      recovery_count++;
      partition = 0
    }
    do
    :: atomic {
        choose_partition(unqueried);
        if
        :: d_step {
            is_late = is_late || TODAY(logs[partition]) != TODAY(copies[lost >> 1]);
#ifndef VARIANT_REBUILD_IGNORES_PENDING_CLOSE
            is_late = is_late || (IS_STOPPED(logs[partition]) && IS_UNSETTLED(logs[partition]));
#endif
            has_missed_move = GOAL != 0 && TODAY(logs[partition]) != TODAY(copies[lost >> 1])
          }
        :: is_late = true
        fi;
        unqueried = unqueried & ~(1 << partition);
        partition = 0
      }
    :: unqueried == 0 -> break
    od;
    skip;
    d_step {
      partition = lost >> 1;
      lost = 0;
      commit_command(partition, START(copies[partition], is_late));
      partition = 0;
      is_late = false;
      FOR_PARTITIONS { copies[member] = (recovery_count < RECOVERY_COUNT) * copies[member] }
      skip
    }
  :: d_step {  /* A promotion. */
      recovery_count < RECOVERY_COUNT;
      recovery_count++;
      current_operators = 0;
      latest = 0;
      FOR_PARTITIONS { latest = (DAY(copies[member]) > DAY(latest) -> copies[member] : latest) }
      for (partition : 0 .. PARTITION_COUNT - 1) {
        set_state(partition, START(copies[partition], TODAY(copies[partition]) != TODAY(latest)));
        copies[partition] = (recovery_count < RECOVERY_COUNT) * copies[partition]
      }
      partition = 0;
      check_properties()
    }
  :: recovery_count == RECOVERY_COUNT -> break
  od
}
#endif
