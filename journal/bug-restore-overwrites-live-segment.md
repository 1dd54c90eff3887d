# Restoring an archive can overwrite a live segment

- **Found by:** A reading of the code, by a model.
- **Symptom:** A cut copy, such as an interrupted `archive_command` leaves, replaced the replica's whole segment. Only a
  peer that retains it can repair that.
- **Cause:** The copy has the name of the live segment, and `cp` overwrites it while no slotlog process runs.
- **Fix:** Partial: the procedure now uses `cp -n`, and a start prefers a whole file to a cut one with a unique name. A
  plain `cp` still overwrites.
- **Test:** `test_restoring_an_interrupted_copy_keeps_the_live_segment` in `tests/cluster/test_archive_chain.py`. Its
  overwriting case is expected to fail.
