# `chown` hid a foreign segment from a start

- **Found by:** an independent test of the fixes, by a model.
- **Symptom:** A replica started with another cluster's segment, if a `chown` of its directory had followed the copying.
- **Cause:** The [check of changed segments](bug-start-reads-every-segment.md) trusted the change times of the mark and of the newest table, which `chown` advances.
- **Fix:** The mark counts only with the times that a start gives it: no modification time, and an access time equal to its change time.
  A table's time is the lower of its modification time and its change time.
- **Cost:** After any program has changed or read the mark, the next start checks every segment.
- **Test:** `RefusalTest.ChownDoesNotHideAForeignSegment`.
