# `replace-host` dropped a new firm from `cluster.toml`

**Found by.** An independent review of the code, by a model (reproduction `replace_host_drops_concurrent_firm`).

**Symptom.** Both commands exited with 0, and the firm could not submit.

**Cause.** A repeat saved a configuration that it had read before a slow status query, without the lock.

**Fix.** It takes the lock and reads the file again. A repeat that changes no key also no longer empties the bundle, from which the nodes may be running.

**Tests.** `test_repeated_replace_host_keeps_a_concurrent_firm` and `test_repeated_replace_host_keeps_the_bundle_of_running_nodes` in `test_membership_commands.py`.
