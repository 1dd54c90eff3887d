# A close waited for the log up to a later snapshot

**Found by.** `test_two_days_under_load_with_the_leader_killed_during_the_close`, on a machine with a load of 140.

**Symptom.** `close-day` was still waiting after 60 s. The day ended at index 65,447, and the archives had reached 112,000 to 122,000.

**Cause.** A replica archives the day's log before the engine's files, and an engine keeps two snapshots. The log took 31 s, in which later entries, here halted
orders, caused more snapshots. The replica then took the oldest remaining one, and had to archive the log up to its certificate too.

**Fix.** The replica links the close's snapshot as soon as it is certified, so the work of a close is fixed at the close. Archiving the engine's files first
would do the same, but a command that fails only for them would then keep the day's log out of the archive.

The log also took so long because a replica noticed the end of each `archive_command` only at its next idle poll, after 50 ms. That allowed ten segments per second,
and the test writes 17. It now polls every 2 ms while a command runs.

**Limits.** A replica that restarts in between takes the oldest remaining snapshot, as before. Expired segments still precede the engine's files.

**Tests.** `test_slow_archive_gets_the_snapshot_of_the_close`.
