# A started copy of a directory wrote to the original's archive

- **Found by:** A model, as the remainder of an [earlier fix](bug-rehearsed-recovery-voids-live-archive.md).
- **Symptom:** A copy of a cluster's directory was started, and closed a day. The original's archive got the copy's entries, at indexes that the original assigns too.
- **Cause:** Only `recover` compared the recorded location.
- **Fix:** The replica compares it before each run of `archive_command`. In a copy it keeps its segments, and reports the original's location.
  A directory that has only moved goes on archiving: it has the recorded inode and creation time, or its former path on the same host is gone or links to it. The first fix lacked the link, so such a directory was a copy of itself (reproduction `linked_data_stops_archiving`).
- **Rejected:** Refusing every other host name, because a container gets a new one with the same volume, and its disk would fill. Refusing the start, because the copy may be all that is left.
- **Cost:** A backup that is restored on a host with another name archives nothing until its `archive_command` changes. A clone of the volume has the same inode, and is taken for a move.
- **Tests:** `test_a_started_copy_writes_nothing_to_the_originals_archive` and `test_data_that_has_moved_behind_a_link_is_archived` in `tests/cluster/test_recovery_results.py`. `test_a_recovery_of_a_copy_at_the_originals_path_voids_nothing` is expected to fail.
