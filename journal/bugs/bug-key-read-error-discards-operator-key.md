# A read error during `rotate-key` destroyed the operator's old key

- **Found by:** an independent test of the fixes, by a model.
- **Symptom:** The command exited with 0 and kept no former key. A recovery that made the rotation void then locked that
  operator out.
- **Cause:** Since [damaged key files are tolerated](bug-damaged-operator-key-blocks-rotation.md), a failed read counted
  as a malformed file.
- **Fix:** A failed read throws, in the one function that reads key files.
- **Test:** `KeyFile.ReadErrorIsNotAMalformedKey`.
