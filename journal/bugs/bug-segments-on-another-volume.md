# The disk reserve ignored the volume of the segments

- **Found by:** an independent test of host set-ups, by a model.
- **Symptom:** With `data/segments` linked to a volume of 400 MiB, the headroom was 82 GB.
- **Cause:** Only `data` was measured.
- **Fix:** The replica and `preflight` measure both directories and use the fuller one.
- **Test:** `test_disk_reserve_applies_to_the_volume_of_the_segments` in `tests/cluster/test_retention.py`.
