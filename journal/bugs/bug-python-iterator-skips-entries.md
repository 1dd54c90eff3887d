# Leaving a loop over a Python `Subscriber` skipped entries

**Finder.** An independent test of the clients, by a model.

**Symptom.** Three loops of ten entries gave the indexes 1 to 10, 1476 to 1485 and 2981 to 2990.

**Cause.** The generator owned the rest of the list that `wait()` had returned.

**Fix.** The object owns the undelivered results, and `next_index` does not count them.

**Test.** `test_leaving_a_loop_skips_no_entry`.
