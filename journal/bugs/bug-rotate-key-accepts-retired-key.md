# `rotate-key engine-N` accepted a retired key

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** The command succeeded, and the replicas refused the engine.
- **Cause:** Only the registry has the retired engine keys, and no query showed them.
- **Fix:** With `--public-key`, `rotate-key engine-N` and `replace-node replica-N` first send a `RetiredKeyQuery`.
- **Test:** `test_retired_key_is_refused` in `tests/cluster/test_repeated_key_commands.py`.
