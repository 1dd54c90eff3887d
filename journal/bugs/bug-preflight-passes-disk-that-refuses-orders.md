# `preflight` passed a disk on which every order was refused

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** With room for the buffers or the reserve, but not both, it exited with 0.
- **Cause:** Both checks counted the same free bytes.
- **Fix:** The disk check first subtracts the live files that the nodes will create on that volume.
- **Test:** `test_preflight_requires_space_for_both_buffers_and_reserve` in `tests/cluster/test_retention.py`.
