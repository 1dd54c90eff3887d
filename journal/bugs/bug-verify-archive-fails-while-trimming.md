# `verify --archive` reported damage in a replica that trimmed its log

- **Found by:** An independent test of the operator's tools, by a model.
- **Symptom:** About one run in 25 reported "the file ends within a block".
- **Cause:** A segment that had been removed since the listing read as an empty file.
- **Fix:** In a replica's directory, such a segment counts as trimmed, and the report starts after it.
- **Test:** `Retention.SegmentThatIsTrimmedDuringVerificationIsNoDamage`.
