# An added firm corrupted a replica's heap

**Finder.** Independent tests of operations and of links, by models.

**Symptom.** `add-firm` succeeded during a rolling restart, when only two replicas had room. At the firm's first link, the
third wrote beyond its tables. With its old `cluster.toml` it could not start again.

**Cause.** A replica accepted every key of the registry, but sized its tables once, from `cluster.toml`.

**Fix.** A link of a firm beyond the tables is closed, and each slot from the log is checked before use. A command, entry
or session table that names such a firm restarts the replica within its process, with twice the room.

**Test.** `tests/cluster/test_firm_capacity.py`.
