# A repeated `recover` lost orders and overstated its proof

- **Found by:** an independent test of recovery, by a model.
- **Symptom:** A second run with `--source` voided up to 512 acknowledged orders. A second report called its own
  copies "proved by two replicas".
- **Cause:** A half-converted source has lost its buffer, and converted replicas counted as witnesses.
- **Fix:** Once all three are converted, the longest log is kept. Converted replicas prove nothing, so a second report
  can be more cautious than the first.
- **Tests:** `InterruptedRecoveryWithSourceKeepsBufferedBatches`.
