# A liar's late pongs made correct engines report `lagging`

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** With pongs that were 1 s late in a committing full view, fewer than two engines were `running` in 6% of the samples.
- **Cause:** The peers' bound is as old as the older pong, and a committing replica read the memory nodes only every 5 s.
- **Fix:** It reads them every 0.5 s while that bound is over 250 ms old.
- **Test:** `CommitBounds.LatePongsOfAVotingMemberOnlyDelayTheConfirmation`, and the mutation `late_pongs_cause_no_read`.
