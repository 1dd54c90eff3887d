# An import reset a memory node that had run

**Finder.** An independent test of the fixes, by a model.

**Symptom.** With the previous `cluster.toml`, `recover --import` erased the state that a memory node had stored in the
new generation. No loss of orders was shown.

**Cause.** It looked for nodes that had run only if the host had the new `cluster.toml`.

**Fix.** A memory node's record of the recovered generation refuses the import with either file, unless it is the
genesis record.

**Test.** `test_import_with_the_previous_config_resets_no_memnode_that_has_run`.
