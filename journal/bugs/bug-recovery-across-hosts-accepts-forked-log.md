# `recover` preferred a trimmed fork to two intact logs

- **Found by:** an independent test of recovery, by a model.
- **Symptom:** 1,000 acknowledged orders were replaced, and reported as not lost.
- **Cause:** A log that ended before the source's start counted as behind, without any proof.
- **Fix:** That needs a verified certificate on the source's chain, or a second replica. An excerpt reaches back to
  its newest certificate. A replica gets uncertified tables only if it cannot replay without them, or if only the
  source has a log.
- **Tests:** `test_recover_refuses_a_trimmed_fork_without_a_certificate`, `UncertifiedTableStaysWithTheSource`.
