# The example applies old rules to a new cluster's first orders

**Symptom.** In 2 of 16 runs of a test, a session number's stream lacked the answer to the first order, which the firm's stream had.

**Cause.** The example starts its rules of 0.4 at the log's first engine record. `wait-healthy` passes while no replica has heard from an engine, so the
order committed before that record. A state machine cannot tell such an entry from one of 0.3.0.

**Options.** Session output under the old rules would make a replay from index 1 differ from a converted snapshot in its message counts. A fix needs the
log to say which release wrote an entry, as it does for 0.2.0.

**Tests.** `test_order_before_the_engines_first_start_has_session_output` was an expected failure. The test that found it now waits for the record.

**Fixed in 0.4.** `Entry::is_before_0_4` tells the releases apart, and that test passes.
