# A replica skipped the output that its returning engine was fetching

**Found by.** An independent test of storage, by a model (reproduction `returning_replica_skips_output_in_archive`).

**Symptom.** One archive lacked 56 to 61 of 64 output files, and `verify` passed.

**Cause.** The engine fetches the newest output first, and the replica waited only for that of the latest day. It passed over
imported output and its list in the same way.

**Fix.** A segment is archived only if it continues the archived chain, or once the engine states in its manifest that it has all
that it can obtain.

**Tests.** `test_returning_engine_archives_all_output_and_reports_a_missed_snapshot`.
