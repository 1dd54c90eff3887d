# A start that was paused before its first read fenced its replacement

- **Found by:** a review of the fixes, by a model.
- **Symptom:** A replica hung or was cut off while it started, and was replaced. When it resumed, the replacement exited with 2.
- **Cause:** Starts were ordered by their first reads, not by when their processes began.
- **Fix:** The first read carries the process's age, and a memory node marks its answer if the register has entered its
  range since. Only durations are compared. Both use spare bits of the request counter, which 0.3.0 echoes.
- **Remainder:** The nodes kept that time in memory only. They now [store it](../start-claims.md#which-of-two-processes-continues).
- **Open:** The resumed process still counts as the later start if its monotonic clock stood still. The replacement is then
  fenced, and the resumed replica recovers.
- **Test:** `test_replica_that_was_paused_before_its_first_read_is_fenced` in `tests/cluster/test_frozen_replica.py`.
