# Small orders used up the disk reserve

- **Found by:** an independent test of storage, by a model.
- **Symptom:** At 200 orders/s, a full replica kept voting until ENOSPC, and could then neither shut down nor start.
- **Cause:** A full disk only froze the buffer's write limit. Padding made the remaining entries 30 times as large in a
  segment.
- **Fix:** The buffer refuses each new entry while the disk is full, at the cost of one relaxed load per batch.
- **Test:** `test_replica_at_its_disk_reserve_stores_no_further_batch` in `tests/cluster/test_retention.py`.
