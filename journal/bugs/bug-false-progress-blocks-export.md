# A liar's false progress kept `export` waiting

- **Found by:** A review of the code, by a model.
- **Symptom:** While one replica had signed and another could not, `export` never timed out.
- **Cause:** Each new index that the third replica reported restarted the timeout.
- **Fix:** Progress that only one replica reports has a [time limit](../../docs/audit.md#extracts). It cannot be ignored: with one
  replica down, one of the correct two finishes first.
- **Cost:** A lone signer that reads under 10,000 entries per second can time out. The liar can still add 100 s per million entries.
- **Test:** `ExportTest.FalseProgressEndsInATimeout`.
