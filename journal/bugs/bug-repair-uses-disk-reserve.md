# A segment repair used the disk reserve

- **Found by:** a lead of an independent test of storage, by a model.
- **Symptom:** A replica at `disk_level` `full` wrote a copy of a damaged segment, which by default is as large as the
  reserve.
- **Cause:** `SegmentRepairer` did not check the free space.
- **Fix:** A repair starts only with a segment of headroom, and is abandoned when none is left. On a full disk the
  damage therefore stays until space is freed.
- **Test:** `RepairTest.RepairDoesNotUseTheDiskReserve`.
