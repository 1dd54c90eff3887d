# A repeated `rotate-key` gave an engine a retired key

**Found by.** An independent test of sites, by a model (reproduction `rotation_installs_retired_key`).

**Symptom.** The command exited with 0, and the engine could not start.

**Cause.** The pending key of an interrupted run was reused although a replacement had retired it. Only `--public-key` was checked.

**Fix.** Every new key of a node or engine is checked against the log, and a retired pending key is generated again. Each planned change is checked too, in case of a concurrent retirement.

**Tests.** `test_pending_key_that_was_retired_is_not_used` in `test_membership_commands.py`.
