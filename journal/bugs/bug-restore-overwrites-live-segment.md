# Restoring an archive could overwrite a live segment

- **Found by:** A reading of the code, by a model.
- **Symptom:** A cut copy, such as an interrupted `archive_command` leaves, replaced the replica's whole segment.
- **Cause:** The copy had the name of the live segment, and `cp` overwrote it while no slotlog process ran.
- **Fix:** Every segment is archived under a unique name, and a start prefers the whole file. The link with that name is
  now in `segments/`, because it cannot cross volumes. Files that 0.3.0 archived keep their names, and need `cp -n`.
- **Test:** `test_restoring_an_interrupted_copy_keeps_the_live_segment` in `tests/cluster/test_archive_chain.py`.
- **Later:** `slotlog restore` replaced the copy by hand; see `archive-manifest.md`.

No slotlog process runs during the copy, so only the files themselves could resist it. Four protections were tried with GNU `cp`
on a plain file. The table shows whether its contents survived under any name:

| Protection | `cp` | `cp -f` | Either, as root |
|---|---|---|---|
| A second hard link | No | No | No |
| A symbolic link as the name | No | No | No |
| Mode 0400 | Yes | No | No |
| Mode 0400 and a second hard link | Yes | Yes | No |

Mode 0400 also passes to the archived copy, so a repeated `archive_command` with `cp` failed with `EACCES`, which would stop
retention. A second copy of each segment doubles the disk space. Live segments with names that 0.3.0 never used would fix it.
That changes the directory's format for every tool and for the operator's scripts, and was not built.
