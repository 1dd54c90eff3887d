# A replica gave no status while it waited for its files

**Found by.** A review of the documented limits, by a model.

**Symptom.** `status` showed a replica as unreachable while it read its files at a start, and a replica or memory node while a volume with its directory hung.

**Cause.** The listener began after the storage was open, and the answering thread called `stat`.

**Fix.** See [status that always answers](../status-always-answers.md).

**Tests.** `test_status_during_faults.py`.
