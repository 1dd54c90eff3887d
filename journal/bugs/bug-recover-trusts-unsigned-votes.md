# `recover` trusted a liar's votes

- **Found by:** a reading of the code, by a model.
- **Symptom:** In a unit test, a forged suffix replaced batches that two replicas had prepared, and was reported as
  lossless.
- **Cause:** The highest rank won, although votes are unsigned.
- **Fix:** The kept log must contain each intact replica's binding claim, unless a certificate or both peers supersede
  it. Otherwise `recover` needs `--source` and reports the indexes as disputed.
- **Tests:** `ForgedVoteTest`, `VotesThatNothingRefutesAreDisputed`, `ForgedCommitDoesNotRefutePreparedBatches`.
