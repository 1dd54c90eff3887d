# A login missed an engine's catch-up

**Found by.** An independent test of connectors, by a model.

**Symptom.** A login at the user's next sequence was rejected at the timeout, although the engines had long
caught up.

**Cause.** An engine reported its last sequence only once to a stream beyond its end.

**Fix.** It reports each change.

**Tests.** `test_login_beyond_the_end_is_accepted_when_the_engines_get_there`.
