# `verify` reported a backfilling replica as damaged

**Finder.** An independent test of the operator's tools, by a model.

**Symptom.** `verify` exited with 1 on undamaged files while a replaced replica fetched older segments.

**Cause.** It read the log's start again after listing the segments, and took those that had arrived meanwhile for a
gap.

**Fix.** It uses the later of the two starts.

**Test.** `Backfill.ConcurrentVerificationFindsNoDamage`.
