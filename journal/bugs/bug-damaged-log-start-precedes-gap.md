# A damaged `segments/start` moved the log's start before a gap

- **Found by:** a lead of an independent test, by a model.
- **Symptom:** After an installation, the replica reported a `first_index` from which it could not serve the log.
- **Cause:** The start was rebuilt from the oldest segment, which can precede the installed checkpoint.
- **Fix:** A damaged file is rebuilt as a missing one is, from the unbroken chain.
- **Test:** `Installation.DamagedStartFileIsRebuiltAfterTheGap`.
