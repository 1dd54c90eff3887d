# `export` ignored the missing end of an archive

**Found by.** An independent test of the tools, by a model (reproduction `tools_export_ignores_missing_end_of_archive`).

**Symptom.** A signed extract had 2,050 of 3,000 orders, and claimed to end with the log.

**Cause.** The reader stopped at the last entry, before the check of what follows it.

**Fix.** An extract that ends with the archive runs that check.

**Tests.** `test_export_fails_at_the_missing_end_of_an_archive`.
