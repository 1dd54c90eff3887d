# `close-day` logged a wrong last legacy index

**Found by.** An independent test of the fixes, by a model.

**Symptom.** Two engines that had been wiped under 0.3.0 reported 0 and outvoted the third. A later replay turned a
delivered Canceled into an Executed.

**Cause.** A directory of 0.3.0 without files of format 1 counted as evidence of a replay from index 1.

**Fix.** It counts only if all output up to the newest snapshot is stored. Otherwise the index is unknown.
`close-day` logs one engine's value if the other two are running and have none.

**Cost.** In that case the one engine was trusted, until [a later fix](bug-unconfirmed-legacy-index-rewrites-output.md). If retention under 0.3.0 deleted the first output of every engine,
the index is now unknown instead of 0.

**Tests.** `test_engines_without_early_output_do_not_outvote_the_third`.
