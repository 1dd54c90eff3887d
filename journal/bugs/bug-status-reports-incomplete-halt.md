# `status` said that trading was halted while orders committed

**Finder.** An independent test of the operator's tools, by a model.

**Symptom.** After a `halt` that was interrupted between its two entries, `status` printed `Trading is halted`.

**Cause.** `format_halt` treated `halting` as `halted`.

**Fix.** It prints a separate sentence for that state.

**Test.** `test_status_distinguishes_an_incomplete_halt`.
