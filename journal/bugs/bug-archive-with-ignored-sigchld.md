# A replica with an ignored SIGCHLD never archived

- **Found by:** an independent test of host set-ups, by a model.
- **Symptom:** Each attempt failed with "No child processes".
- **Cause:** The inherited disposition discarded the exit status of `archive_command`.
- **Fix:** `slotlog` restores the default disposition at its start.
- **Test:** `test_replica_archives_if_its_parent_ignores_sigchld` in `tests/cluster/test_node_files.py`.
