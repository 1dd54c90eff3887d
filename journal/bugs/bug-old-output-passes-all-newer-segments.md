# Each block of old output cost a pass over all newer segments

**Found by.** Timing readers at two sizes (`growth_campaign.py`).

**Symptom.** With 1,000 and 4,000 output files, `tail --output --from 1` took 0.24 s and 9.1 s, and `export` 2.5 s and 30 s.

**Cause.** An engine searched for each block from its newest segment backwards, under the lock of its indexes.

**Fix.** The search continues at the segment of the reader's previous block. `tail` then took 0.14 s and 0.18 s, and `export` 1.9 s and 5.2 s.

**Tests.** `test_snapshots_and_output_files` in that campaign fails without the fix. `EngineStoreTest.ReaderFindsTheSameBlockFromEveryPreviousSegment` checks the results of the search.
