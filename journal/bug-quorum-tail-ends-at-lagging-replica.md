# A quorum reader can end at a lagging replica's index

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** With one replica down and one behind, `tail --quorum` printed 100 of 200 orders and exited with 0.
- **Cause:** Of two unequal reports, `QuorumFollower` takes the lower one after 1 s.
- **Fix:** None yet. Taking the higher one would let a liar block the reader.
- **Test:** `test_quorum_tail_does_not_end_at_a_lagging_replica` in `tests/cluster/test_archive_chain.py`, which is
  expected to fail.
