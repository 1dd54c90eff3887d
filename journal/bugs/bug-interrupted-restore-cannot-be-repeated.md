# An interrupted `restore` could not be repeated

**Found by.** An independent test of storage, by a model (reproduction `interrupted_restore_cannot_be_repeated`).

**Symptom.** Into an empty `data`, every later run failed with "segments/start is missing".

**Cause.** The newest segment is written first, and the offline reader refuses segments that neither begin at index 1 nor have a `start` file.

**Fix.** `restore` accepts that state in a directory without a state file. Writing `start` first was rejected: `recover` would then take the partial log for a damaged one and go on, whereas now it still refuses, and names the repeat.

**Tests.** `test_restore_into_an_empty_directory` in `test_restore_after_loss.py`.
