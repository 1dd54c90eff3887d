# The losses and wrong answers of 0.3, and the tests that show them gone

A model that wrote none of the fixes checked them on `ec1e2878`. The list has each case of `6403a968` that lost data or gave a wrong answer and that 0.4
set out to fix, and the engine's cases K4 to K11. Every test below passed there. Python tests are in `tests/cluster`.

| Case | What 0.3 did | Test |
|---|---|---|
| K4 | Did not fetch the only copy of output | `SnapshotTest.TwoWipedEnginesFetchTheOnlyCopy`, `UntrimmedLogTest.TwoWipedEnginesLoseNoOutput` |
| K5 | The same after two engines got new keys | `test_one_upgraded_engine_supplies_two_wiped_ones` |
| K6 | Passed `wait-healthy` while older output was unsigned | `ImportTest.OutputIsCertifiedBeforeTheEnginesAreHealthy` |
| K7 | Stalled engines with new keys after a recovery | `test_engines_with_new_keys_restore_the_snapshot_of_the_recovered_host` |
| K8 | Lost a segment for one damaged block | `ImportTest.ADamagedBlockAtOneOfTwoHoldersLosesNoOtherBlock`, `ThreeCopiesWithDifferentDamageGiveAWholeSegment` |
| K9, K10 | Lagged while many segments were missing, also after a restart | `ImportTest.AnEngineThatLacksManySegmentsFetchesThemAcrossARestart` |
| K11 | Had no snapshot after a failover | `test_engines_continue_from_a_copy_of_a_trimmed_log`, `test_fills_before_and_after_the_last_snapshot_survive_a_failover` |
| K12 | Committed an order of a halt after `resume` | `test_log_position_decides_the_answer_across_halts`, `test_order_that_a_halt_blocks_in_flight_ends_the_connection` |
| K13 | Let a half-closed login supersede a session | `test_half_closed_login_does_not_supersede` |
| K14 | Committed a closed login's orders after a later session | `test_ended_login_submits_no_order_after_a_later_session` |
| K15 | Committed a late login's orders in the next day | `test_login_at_a_paused_gateway_does_not_trade_in_the_next_day` |
| K16 | Let a liar and a lagging replica choose a login's day | `TradingDays.OpenCommitsOnlyInItsDay`, `SessionReportsTest.OneLiarEndsNoDay`, `test_lagging_replica_does_not_choose_the_closed_day` |
| K19 | Replaced a live segment with an archived one | `test_restoring_an_interrupted_copy_keeps_the_live_segment` |
| K20 | Accepted a backdated foreign segment | `test_a_start_checks_a_segment_that_was_copied_with_the_clock_set_back` |
| K21 | Kept an archive gap after a restart on a full disk | `Backfill.RestartAfterAnExpiryOnAFullDiskFetchesTheGap` |
| K22 | Took a transient read error for damage | `test_page_that_is_unreadable_only_during_an_export` |
| K24 | Gave a rotated operator key a wiped replica's status | `test_wiped_replica_gives_a_minimal_status_to_a_rotated_operator_key` |
| K29 | Ran two simultaneous starts | `Claims.EachCounterIsGrantedOnce`, `OverlappingStarts.ExactlyOneOfTwoSimultaneousStartsContinues` |
| K40, K41 | Had wrong timestamps after all clocks stepped | `test_timestamps_follow_a_correction_of_all_clocks` |
| C1 | Lost acknowledged orders in a power loss | In the durable mode: `test_power_loss_voids_no_entry_of_a_durable_subscriber` |
| C2 | Delivered output that a recovery made void | In the durable mode: `test_power_loss_voids_no_durable_output` |
| C3 | Made a confirmed revocation void | `test_confirmed_revocation_survives_a_power_loss` |
| C13 | Closed a second day for a repeated `close-day` | `test_only_an_order_or_a_resume_starts_a_day_to_close`, `test_named_day_is_closed_once` |
| C14 | Logged a repeated `send-message` twice | With `--id`: `test_message_id_is_logged_once` |
| C15 | Printed void orders from an archive | `test_tail_without_a_cluster_prints_no_void_entry` |
| C16 | Hid the valid entries of a void file | `test_valid_entries_of_an_unlinked_void_file_stay_readable`, `test_a_damaged_void_file_hides_no_entry_of_an_overlapping_file` |
| C17 | Verified an archive without its first or last files | `test_verify_fails_for_a_missing_first_or_last_file` |
| C19 | Validated a void key without a comment in `cluster.toml` | `test_void_addition_and_revocation_leave_no_valid_key` |
| N1 | Passed padding as `may_supersede` | `test_field_in_padding_needs_a_new_version` |
| N2 | Changed stored structures within one format | `test_baseline_changes_only_by_a_permitted_update`, `test_released_cluster_continues` |

## What remains

The README's two cases had no expected-failure test, and now have one each.

| Case | Why it has no fix | Test |
|---|---|---|
| Output of an earlier release that one engine holds, on a trimmed log | Nothing tells it from a liar's | `ImportTest.AFirmReadsOutputThatOnlyOneEngineHeld` |
| Timestamps between a step of all clocks and `correct-time` | [Replicas cannot tell it from a brief jump](time-correction.md) | `test_timestamps_follow_corrected_clocks_without_a_command` |

## Faults in combination

Six runs, three on each transport, had one lying engine throughout and a log that was trimmed after every few dozen orders. Each applied these in a random order:
a wiped correct engine, the same with a new key, that and the liar wiped together with new keys, a kill of all engines, a snapshot, a close,
a power loss of all nodes with `recover`, and `promote` from a standby. After each step a reader's key read the whole stream from sequence 1.
Every payload equaled an independent computation, and every earlier message kept its index and day.

A wrong guess: trimming stopped after `promote`, which looked like a fault. `promote` turns retention off, as the manual says.

## Deleted mechanisms

| Mechanism | Found in `src/` |
|---|---|
| Dating of sockets | Nothing. `TCP_INFO` only measures a link's round trip |
| Detection of foreign segments by file times and inodes | Nothing. File times remain for the age of a segment, and to reload keys and `cluster.toml` |
| Vote files and their exchange | Nothing |
| Separate fetchers | Tables, snapshots, output, backfill and repair use `src/fetch`. Lost checkpoint certificates keep a query of their own |
| Code for mixed versions | Nothing. Outside `src/migrate`, earlier releases appear only where their log entries, output or users must still be read |

A search for names that nothing uses found three accessors, which are deleted. `src/` has 107,700 lines, against 77,600 in `6403a968`.

## Not met

- The network's backfill moved [0.9 GB/s](one-fetcher.md#speed), not 1 GB/s. It was not measured again.
- `test_wiped_replica_receives_its_table_and_segments_once` failed once in 11 runs at a load average of 65, and its assertion was not recorded. It sampled the link's
  counter after the table's event, when the catch-up has begun. A delay of 0.7 s raised the ratio from 1.10 to 1.16, against a limit of 1.25, so that cause
  is possible but not shown. The test now takes the last sample before the event, which gives 1.11. [The cause](bugs/bug-test-counts-catch-up-as-backfill.md) was another.
