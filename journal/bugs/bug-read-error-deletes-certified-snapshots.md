# A read error deleted the certified snapshots

**Found by.** An independent review, by a model (reproduction `read_error_deletes_certified_snapshots`).

**Symptom.** After 12 s of `EIO` on all three engines, no snapshot was left. With a trimmed log, no engine could start.

**Cause.** `load_snapshot()` unlinked any file that it could not verify, and a read error had the same result as a wrong digest.

**Fix.** A certified file stays until a fetched one replaces it by a rename. The mirror looks for incomplete snapshots and
missing indexes in its own directory every 5 s. A start no longer deletes staged files whose index is unreadable.

**Tests.** `test_unreadable_snapshots_are_kept_and_read_again`.
