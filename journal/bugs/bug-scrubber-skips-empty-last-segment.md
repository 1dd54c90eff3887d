# The scrubber skipped an empty last segment

- **Found by:** An independent test of the core, by a model.
- **Symptom:** After `close-day`, `verify` failed for damage that `status` did not count.
- **Cause:** A pass ended before the segment that starts at the end of the log.
- **Fix:** It includes that segment.
- **Test:** `RepairTest.HeaderOfAnEmptyLastSegmentIsRewritten`.
