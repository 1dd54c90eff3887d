# An engine under `slotlog-market@` could read its replica's files

**Found by.** A review of the documents, by a model.

**Symptom.** `slotlog-engine@` hid the replica's data directory from the engine, and the market's unit did not.

**Cause.** There, engines and replicas are children of one process, and `InaccessiblePaths` applies to a whole unit.

**Fix.** The unit starts each engine in a user and mount namespace of its own, with an empty file system over every replica's data. The user id is unchanged, so the link
on shared memory works. A second unit was rejected, because `InaccessiblePaths` takes no pattern and a spare starts its own engines. So was Landlock, whose rule for
`cluster.toml` would end when that file is replaced. As under `slotlog-engine@`, a directory that is created after the engine's start is not hidden, and neither are the
keys or the buffer in `/dev/shm`. Cost: the host must allow unprivileged user namespaces.

**Tests.** `test_engines_run_without_the_data_directories` in `tests/cluster/test_engine_launcher.py`. It uses the unit's setting, but not systemd.
