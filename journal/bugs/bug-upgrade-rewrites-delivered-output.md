# The upgrade from 0.2.0 changed delivered output

**Found by.** Independent tests of connectors and recovery, by a model.

**Symptom.** An order that another session number had cancelled traded in the replay.

**Cause.** The example exchange replayed the entries of 0.2.0 with tokens per session number.

**Fix.** `Entry::is_legacy` marks batches of disk format 1, for which tokens apply to the whole firm. An
engine that 0.3.0 has already run keeps that replay, and records this in `snapshots/<index>.legacy`.

**Tests.** `test_exchange_upgrade.py` and `LegacyEntryTest`.
