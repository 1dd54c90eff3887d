# One peer blocked a replica's catch-up

**Finder.** Independent tests of the core and of storage, by models.

**Symptom.** With one replica 500 MB behind and another restarting, nothing committed while all six nodes ran. One liar
could stop the log, or its acknowledgments, in the same way.

**Cause.** Each change of source discarded the batches that were not yet proved, and unproved bytes counted in a peer's
favor.

**Fix.** A replica fetches from each peer independently, so one peer cannot discard the other's progress.

**Test.** `tests/simulation/scenarios/fetch_sources_test.cpp`.
