# A quorum reader ended at a lagging replica's index

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** With one replica down and one behind, `tail --quorum` printed 100 of 200 orders and exited with 0.
- **Cause:** Of two unequal reports, `QuorumFollower` took the lower one after 1 s.
- **Fix:** With two reports, the committed index is unknown until the lower has reached the other's first. A third
  report outvotes a liar that claims too much. A liar that [repeats the lagging report](bug-liar-repeats-stale-answer.md) needed another fix.
- **Cost:** With one replica down and another lying, the reader can time out.
- **Test:** `QuorumSubscriberTest.LowerOfTwoReportsIsNotTheCommittedIndex`, and
  `test_quorum_tail_does_not_end_at_a_lagging_replica` in `tests/cluster/test_archive_chain.py`.
