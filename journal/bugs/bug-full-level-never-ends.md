# A replica stayed at the full level after retention had freed its disk

- **Found by:** A regression run of the reproduction `full_disk_blocks_restart`.
- **Symptom:** A replica restarted with a lower retention limit, trimmed its log, filled the disk once more while it caught up, and trimmed again.
  It then had 4 MiB of headroom and stored nothing. Its status stayed minimal, so it seemed to have trimmed nothing.
- **Cause:** The full level ended only with a headroom of a quarter of the reserve, here 4.25 MiB. Retention could free no more without new commits.
- **Fix:** The margin is at most one segment, which a log with retention needs in any case. The default margin is unchanged.
- **Test:** `DiskMonitor.HeadroomOfOneSegmentEndsTheFullLevel`.
