# A file with a bad sector blocked every start

- **Found by:** an independent test of storage, by a model.
- **Symptom:** A node exited with `Input/output error` at a table, the journal or a state record. EUCLEAN and EBADMSG
  were not damage even in a segment.
- **Cause:** Only the segment reader counted a read error as damage, and only EIO.
- **Fix:** `is_media_error` names the three errors. An unreadable page of a checksummed file reads as zeros, and an
  unreadable live file as empty.
- **Test:** `test_replicas_start_intact_with_unreadable_files` and `test_node_recovers_from_unreadable_state` in
  `tests/cluster/test_node_files.py`.
