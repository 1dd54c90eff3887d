# One subscriber blocked all exports

**Found by.** An independent test of links, by a model.

**Symptom.** A repeated query for an index that the log never reaches kept every other `export` waiting,
beyond its timeout.

**Cause.** A replica had one scan for all subscribers, and `export` took each `kBusy` for progress.

**Fix.** Each identity has a scan of its own. `kBusy` now names the index of the requester's other scan, and
counts as progress only if that changes. Cost: one thread of low priority per exporting subscriber.

**Tests.** `test_endless_extract_delays_only_its_subscriber` in `tests/cluster/test_faulty_senders.py`.
