# A client with the successor's `cluster.toml` stayed at the old site

**Finder.** Independent tests of the clients and of suspected faults, by models.

**Symptom.** After a failover to the second site, a running client's sessions stayed open with no outcomes. When the
old nodes returned, it committed there.

**Cause.** `reload_identities` silently ignored a file of another generation, and only the replicas' refusals ended a
session.

**Fix.** While the file has a later generation, a client's connectors give up their links and fail every attempt as
the replicas of that generation would. Sessions, subscribers and output streams then end by their existing rules,
about a second after the file changes.

**Test.** `test_replaced_configuration.py`.
