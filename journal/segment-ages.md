# What a segment's age is

**Problem.** `retention_seconds` deletes data, and one replica cannot tell a wall clock that is ahead at boot from a long downtime. The log's timestamps are no
second opinion, because they follow two wrong clocks.

| Option | Result |
|---|---|
| File times against the wall clock | Clocks that were a year ahead for 3 s [deleted the log](bugs/bug-clock-jump-trims-log.md) |
| Count the downtime only after 15 minutes of running | A clock that stayed ahead still deleted it |
| Also ignore the longest interval between two segments | Not built. With a retention of one day, every restart would ignore the night |
| Also ignore each interval above 4 days, or above twice the retention | Built, and replaced. A clock 90 minutes ahead expired a retention of an hour. Segments that closed daily never expired on a replica that restarted every 1,000 s |
| Store the process's run time | Not built. A cluster that runs 8 hours a day would keep three times its retention |
| Store the ages with the monotonic time and the boot id | Chosen. The monotonic clock runs on while a process is stopped, so only a reboot loses time |

It was a wrong guess that monotonic time must omit every downtime, which had ruled that clock out at first.

An age belongs to an index and not to a file, so it survives a repair, and covers older segments that a backfill adds. A recovery assigns indexes again, so a start lowers
the stored indexes to the first void one. A backfill uses the same ages to decide whether the entries before the log's start have expired. With the wall clock, a replaced host whose clock was ahead fetched nothing.

**Cost.** Three syncs of the manifest per minute, on the maintenance thread, once a segment has closed. They also run without `retention_seconds`, so that the setting takes effect at once when an operator adds it.
The time across a reboot does not count. A replaced host, and every replica after the upgrade, keeps the segments that it starts with for a whole `retention_seconds`, so its log can reach twice the usual size once.
Ages from the differences of the log's timestamps would avoid that. They were rejected because a forward step of all clocks stays in the log, and after a promotion all three replicas would expire the entries before it early.

The engines' retention has no such fault: it counts bytes and logged closes, and reads no clock.
