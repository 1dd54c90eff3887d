# A rejected login superseded a later one

**Found by.** An independent test of connectors, by a model.

**Symptom.** After an outage, users that one gateway had rejected were disconnected from another.

**Cause.** A session that was closed while it opened tried the next generation when another open won.

**Fix.** Such a session ends instead.

**Tests.** `test_rejected_login_leaves_a_later_connection_open`.
