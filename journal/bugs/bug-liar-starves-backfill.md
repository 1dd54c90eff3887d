# One liar kept a backfill from finishing

- **Found by:** An independent test of the core, by a model.
- **Symptom:** It advanced by 1.4 batches per second, none of them from the correct peer.
- **Cause:** The correct peer's turn only corrected the false timestamp of the liar's previous range.
- **Fix:** A peer that proves a correction keeps its turn.
- **Test:** `Backfill.SmallRangesWithFalseTimestampsDoNotStarveTheCorrectPeer`.
