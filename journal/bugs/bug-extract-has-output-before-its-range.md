# An extract had output from before its range

**Found by.** An independent test of storage, by a model (reproduction `extract_has_output_before_its_range`).

**Symptom.** On a trimmed log, a verified extract had the answers to up to 137 orders that it did not contain.

**Cause.** Without `--since`, the index range started after the first retained entry, and the time range after its whole batch.
Output is selected by index.

**Fix.** The index range always starts at the first entry of the time range.

**Tests.** `test_extract_of_a_trimmed_log_has_no_output_before_its_orders`.
