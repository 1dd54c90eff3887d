# `recover` trusted a position that a former key signed

- **Found by:** a review of the code, by a model.
- **Symptom:** With a liar and a stolen former key, `recover` kept the liar's uncommitted batches instead of those that
  both correct replicas prepared, and reported no loss.
- **Cause:** `has_acknowledged_votes` took any valid certificate of a higher view as proof.
- **Fix:** That rule uses only certificates of current keys. `find_staleness` and `has_sealed_claim` keep
  the others, because ignoring a true one there hides a loss.
- **Test:** `RecoverySafetyTest.CertificateOfAFormerKeyDoesNotRefutePreparedBatches`.
