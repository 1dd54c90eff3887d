# `--import` kept void session tables

- **Found by:** an independent test of recovery, by a model.
- **Symptom:** A host that was declared lost imported, and never rejoined.
- **Cause:** The import only added tables.
- **Fix:** Unless the excerpt contains the host's log, the later tables and segments move to `detached-G-N`.
- **Tests:** `test_replica_that_was_declared_lost_imports_and_rejoins`.
