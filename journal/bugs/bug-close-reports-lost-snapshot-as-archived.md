# `close-day` reported a lost snapshot as archived

**Found by.** An independent test of storage, by a model (reproduction `close_reports_lost_snapshot_as_archived`).

**Symptom.** After an outage of the archive across three closes, only the last snapshot was archived, and `close-day --day 1`
printed `"archived":true`.

**Cause.** The replica kept one link, for the latest close, and any later snapshot counted for a day.

**Fix.** The replica takes all closes from the registry, and keeps a link for each, whose name outlives a restart. A close
without a snapshot raises `archived_engine_first_index`.

**Tests.** `test_each_close_of_an_outage_gets_its_snapshot`.
