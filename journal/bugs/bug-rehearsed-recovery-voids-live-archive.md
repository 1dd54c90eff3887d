# A rehearsed recovery made entries void in the live archive

- **Found by:** A review of an [earlier fix](bug-archive-lacks-recovery-until-start.md), by a model.
- **Symptom:** After `recover --confirm` on a copy of a cluster's directory, `tail --archive` of the original stopped where the copy ended. The manifest is append-only, so that was permanent on a write-once store.
- **Cause:** The copy has the original's `archive_command`, and `recover` passed it the manifest part of the new generation.
- **Fix:** At its first start with an `archive_command`, a replica records that command, its host name and its path. `--confirm` and `--import` refuse another location with the same command, unless they have `--relocated`.
  A start after a move records that location too, and both then need the option. With only the first, a rehearsal at the former path of a moved directory passed (reproduction `rehearsal_at_former_path_voids_live_archive`). Only a successful recovery resets the record.
- **Rejected:** Skipping the command in a copy, because the copy's replicas run it at their start. Comparing inodes, because every restore of a backup would need the option.
- **Cost:** The first recovery of a moved directory, or on a renamed host, needs the option. A copy with the same host name and path, a backup from before a move at the former location, or a copy of files that this release never ran on, is not detected.
- **Tests:** `test_a_recovery_of_a_copy_voids_nothing_in_the_originals_archive` and the two that follow it in `tests/cluster/test_recovery_results.py`.
