# An unconfirmed last legacy index changed delivered output

**Found by.** Reviews of earlier fixes, by a model. Both cases were known issues with expected failures.

**Symptom.** A replay turned a delivered Canceled into an Executed, or the reverse, in two cases. A liar was the only engine with files of
0.2.0. Or no engine had files, and 0.3.0 had replayed the log without adding an entry.

**Cause.** To avoid a wait, engines and `close-day` took the value of a single engine. Without any value, engines assumed that
0.3.0 never ran if the whole log was of 0.2.0. [No evidence](../inherent-limits.md#one-engines-files-prove-nothing) supports either rule.

**Fix.** Both rules are deleted. The index comes from an engine's own files, from two engines, or from the operator. An engine without it
waits, and names the file to create and the value of its one peer.

**Cost.** Matching waits for that step if two engines must replay entries of 0.2.0 and neither their files nor a close has the index.
That includes the first engines on a log of 0.2.0, and a failover before the first close. A liar that omits its value can
make one wiped engine wait for the step, as it could with a false value. An upgrade in which two engines keep their files needs no step.

**Tests.** `test_wiped_engines_do_not_replay_by_the_legacy_index_of_a_liar`, `test_engines_without_early_output_do_not_outvote_the_third`,
and the cases of `test_failover_keeps_delivered_output` without a close.
