# Python truncated session and stream handles

**Finder.** An independent test of suspected faults, by a model.

**Symptom.** `submit` with a valid handle plus 2**32 committed an order in the valid session.

**Cause.** ctypes truncates integers.

**Fix.** Every method checks the handle's range.

**Test.** `test_handle_is_not_truncated`.
