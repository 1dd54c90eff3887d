# A liar could give a wiped engine a false last legacy index

**Found by.** A review of the fixes, by a model.

**Symptom.** With the third engine down for 5 s, the wiped engine stored the liar's value, and the two agreed on other
output.

**Cause.** One peer's value sufficed after a timeout.

**Fix.** It suffices only if the other peer answers, and has neither the index nor a later snapshot.

Later, [one peer's value no longer sufficed at all](bug-unconfirmed-legacy-index-rewrites-output.md).

**Cost.** Until the first close after the upgrade, a wiped engine that must replay entries of 0.2.0 waits for both
peers.

**Tests.** `test_wiped_engine_ignores_a_legacy_index_while_a_peer_is_down`.
