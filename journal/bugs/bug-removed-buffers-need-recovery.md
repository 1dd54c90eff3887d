# After a logout removed the buffers, a crash needed `recover`

- **Found by:** an independent test of host set-ups, by a model.
- **Symptom:** Orders that were acknowledged after the removal could be lost by `kill -9` of the replicas.
- **Cause:** A replica kept using its unlinked buffer.
- **Fix:** It checks the path every 100 ms, copies the buffer to a new file while its ordering and lane threads pause,
  and maps that file at the same address. This needs room for a second buffer.
- **Test:** `test_removed_buffers_are_restored_and_survive_a_kill` in `tests/cluster/test_shared_memory.py`.
