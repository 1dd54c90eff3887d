# A signal during a Python `wait()` discarded its results

**Finder.** An independent test of the clients, by a model.

**Symptom.** After Ctrl-C in an idle `wait()`, a committed order got no outcome and a subscriber skipped an entry.

**Cause.** The handler raised after the C call had consumed the results, and before they were converted.

**Fix.** The C array's count marks results as unconverted, and they stay in the object until `wait()` returns them.
CPython runs handlers only at calls and backward jumps, and the hand-over has neither. An interrupted `submit()` still
cannot return its result; `outstanding_count` shows it, and the order gets its outcome.

**Test.** `test_signal_discards_no_result`.
