# `--import` moved the only valid copy of old orders aside

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** With a flipped bit before the source's excerpt, 768 of 9,000 acknowledged orders were in no replica's
  log.
- **Cause:** The import moved a lagging replica's log to `superseded-1`, although nothing had read the source's copy of
  it.
- **Fix:** Those segments stay before the log's start, as after an installation. The backfill takes from them what a
  peer lacks, and verifies it against the chain. The source then repairs itself from that replica.
- **Test:** `test_log_before_the_excerpt_repairs_the_kept_log` in `tests/cluster/test_recovery_safety.py`.
