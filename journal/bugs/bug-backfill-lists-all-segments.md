# A backfill listed all segments for each one that it fetched

**Found by.** Timing a wiped replica's return at two sizes (`growth_campaign.py`), and then reading.

**Symptom.** A wiped replica fetched 2,500 small segments in 31 s, and only a fifth of 10,000 in 600 s. The host was overloaded during both.

**Cause.** After each segment it listed the directory to find the files that the segment replaces. Retention then listed it again, and read the size of every file.

**Fix.** Retention replaces only that range in its list, which also names the files to delete. After an error it still lists everything.
On tmpfs, 10,000 segments then took 73 s, beside a run without the fix that fetched 2,759 in 240 s.

**Tests.** `Backfill.DoesNotListTheDirectoryForEachSegment`.
