# Restoring an archive could overwrite a live segment

- **Found by:** A reading of the code, by a model.
- **Symptom:** A cut copy, such as an interrupted `archive_command` leaves, replaced the replica's whole segment.
- **Cause:** The copy had the name of the live segment, and `cp` overwrote it while no slotlog process ran.
- **Fix:** Every segment is archived under a unique name, and a start prefers the whole file. The link with that name is
  now in `segments/`, because it cannot cross volumes. Files that 0.3.0 archived keep their names, and need `cp -n`.
- **Test:** `test_restoring_an_interrupted_copy_keeps_the_live_segment` in `tests/cluster/test_archive_chain.py`. Its
  case with `cp -f` and a name of 0.3.0 is expected to fail.
