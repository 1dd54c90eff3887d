# A repeated replacement kept the first address

**Found by.** An independent test of sites, by a model (reproduction `repeated_replacement_ignores_new_host`).

**Symptom.** After an interrupted `replace-host --host TYPO`, a run with the right host exited with 0, and the replica stayed at `TYPO`.

**Cause.** A pending key that the log had was taken for the whole change. A memory node that the first run had moved was not found either, because the log does not say where a node was.

**Fix.** `replace_node` compares the address, and replaces the seat again with a new key if it differs. `replace-host` marks each node that it moves until the bundle is written.

**Tests.** `test_replace_node` and `test_replace_host` in `test_killed_commands.py`.
