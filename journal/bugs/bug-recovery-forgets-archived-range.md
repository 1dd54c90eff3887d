# A recovery discarded the record of the archived entries

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** `close-day` printed `"archived":false` for a day that all archives had.
- **Cause:** The file `archived` was valid for one generation, and trimmed entries cannot be archived again.
- **Fix:** A replica keeps the ranges, closes and gaps that precede the first void or disputed index. It still archives
  its retained segments again.
- **Test:** `Archiving.RecoveryKeepsTheRecordOfValidTrimmedEntries`.
