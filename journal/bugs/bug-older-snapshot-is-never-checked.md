# Only the newest snapshot was scrubbed

**Found by.** An independent test of connectors, by a model.

**Symptom.** Damage of the older snapshot was not detected in 35 s.

**Cause.** `scrub_snapshots` loaded only the newest one.

**Fix.** It loads every stored snapshot. Cost: usually twice the reading and hashing.

**Tests.** `test_snapshot_scrub.py`.
