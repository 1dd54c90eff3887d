# `verify` passed logs that were cut before their first checkpoint

- **Found by:** A model, as the remainder of an [earlier fix](bug-verify-passes-cut-log.md).
- **Symptom:** All three logs were cut to nothing, and their checkpoints and shutdown records were deleted. `verify` exited with 0. After `kill -9` there is no shutdown record to delete.
- **Cause:** Only a shutdown record bounded a log's end, and its absence was taken for a running replica.
- **Fix:** Unless two replicas run, have a shutdown record, or have a buffer that continues their segments, the end is unknown, and `verify` exits with 1 unless it has `--partial`.
  One is not enough, because the other two may have continued without it (reproduction `verify_trusts_outdated_shutdown_record`). On separate hosts it sees one replica, which must show its own end; at first the check was skipped there.
- **Rejected:** A comparison with the memory nodes. They store a position only in a view change or a pair view, so they know nothing of a log that a full view committed.
  Reading only the buffer's tail, without its lock: in shared memory the tail had not moved after 6 MB of orders.
- **Cost:** `verify` needs `--partial` between a power loss and `recover`, and on a backup of running replicas.
- **Tests:** `test_verify_fails_for_a_log_that_is_cut_before_its_first_checkpoint` and the three that follow it in `tests/cluster/test_archive_chain.py`.
