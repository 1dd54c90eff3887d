# `close-day` skipped the engines

**Found by.** An independent test of operations, by a model.

**Symptom.** With one host down and another whose engine had not started on its new disk, `close-day`
succeeded although no engine had a snapshot of the close.

**Cause.** It waited for engines only once two replicas reported one, so that a liar could not block it.

**Fix.** One replica's report of an engine now counts unless both other replicas answer and report none.

**Tests.** `test_close_day_waits_for_an_engine_that_one_of_two_replicas_reports` in
`tests/cluster/test_retained_copies.py`.
