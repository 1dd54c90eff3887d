# `promote` moved mounted volumes

- **Found by:** An independent test of reported problems, by a model (reproduction `promotion_moves_volumes_and_reboot_hides_log`).
- **Symptom:** The volumes at `replica-N/data` moved aside with their parents. The next boot mounted them over the new log.
- **Cause:** rename(2) moves the mounts below a directory.
- **Fix:** `promote` refuses a mount point or a link to a directory at or below a name that moves. `add-partition` had the same rename after its logged addition, and refuses too. A superseded log left only `segments` in place, and now also `checkpoints`.
- **Tests:** `test_a_volume_that_would_move_halts_nothing` and `test_a_partition_is_not_added_onto_a_volume` in `tests/cluster/test_promotion_checks.py`; `test_a_superseded_log_leaves_its_volumes_in_place` in `tests/cluster/test_recovery_results.py`.
