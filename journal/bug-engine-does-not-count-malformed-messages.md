# Engines do not count malformed messages

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** An engine closes the link of a firm that sends a malformed message, but `status` names no source.
- **Cause:** `FirmLink` keeps no count, and `EngineReport` has no field for one.
- **Fix:** None yet.
- **Test:** `test_engine_counts_a_malformed_message` in `tests/cluster/test_faulty_senders.py`, which is expected to fail.
