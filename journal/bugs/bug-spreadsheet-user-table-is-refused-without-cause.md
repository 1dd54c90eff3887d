# Spreadsheets' tables of users were refused without their cause

- **Found by:** an independent check of reported faults, by a model (reproduction
  `spreadsheet_user_table_is_refused_without_cause`).
- **Symptom:** Semicolons, tabs, CR line endings, a capitalized header or an empty column gave an error that asked for
  the header that the file had.
- **Cause:** The import had a stricter reader than `move-keys`.
- **Fix:** Both split lines with `split_table_lines()`. The import takes its separator from the header, and quotes a
  header that it refuses.
- **Test:** `test_tables_of_spreadsheets_are_imported`.
