# A start that was paused before its first read fenced its replacement

- **Found by:** a review of the fixes, by a model.
- **Symptom:** A replica hung or was cut off while it started, and was replaced. When it resumed, the replacement exited with 2.
- **Cause:** Starts were ordered by their first reads, not by when their processes began.
- **Fix:** The first read carries the process's age, and a memory node marks its answer if the register has entered its
  range since. Only durations are compared. Both use spare bits of the request counter, which 0.3.0 echoes.
- **Open:** The resumed process still counts as the later start if its monotonic clock stood still, or if one of the first two
  nodes to answer has restarted since the replacement's start or runs 0.3.0. The replacement is then fenced, and the resumed replica recovers.
- **Test:** `test_replica_that_was_paused_before_its_first_read_is_fenced` in `tests/cluster/test_frozen_replica.py`. Its
  case with restarted memory nodes is expected to fail.
