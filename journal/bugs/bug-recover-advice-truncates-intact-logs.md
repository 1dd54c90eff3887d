# `recover` advised truncating three intact logs

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** One bit flipped in a segment that only one replica retained. The printed advice discarded all 10,044
  entries.
- **Cause:** A batch that the other replicas had trimmed, or had not exported, counted as damaged on every replica.
- **Fix:** The kept log then starts where another replica's does, and the chain is verified from there.
- **Test:** `test_damage_in_a_segment_that_others_trimmed_loses_no_later_order` in
  `tests/cluster/test_recovery_safety.py`.
