# A backfill filled the disk beside expired segments

- **Found by:** an independent test of the core, by a model.
- **Symptom:** A returning replica became `full`, and stayed so after a restart.
- **Cause:** Trimming needs two tables, and an installation leaves one. That also kept the segments before the log's
  start, while the backfill fetched as much again.
- **Fix:** Those segments are removed when they expire, whatever the tables. The engine's limit and `archive_command`
  still apply.
- **Test:** `Backfill.ExpiredSegmentsBeforeAnInstallationNeedNoSecondTable`.
