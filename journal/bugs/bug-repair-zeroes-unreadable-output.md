# A repair overwrote unreadable output with zeros

**Found by.** A lead of an independent review, by a model.

**Symptom.** During read errors, an engine fetched a segment again, left zeros in it, and listed it as complete.

**Cause.** It writes whole pages, and filled the rest of an unreadable one with zeros.

**Fix.** Such a page is written only once all its extents are fetched.

**Tests.** `test_repair_overwrites_no_unreadable_block_with_zeros`.
