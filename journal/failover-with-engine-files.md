# The engines' files at a second site

## The problem

A standby and an archive had only the log. After an engine upgrade at a close and a failover, both by the documents, the new engines
replayed the old days under the new rules: 21,796 executions became 2. A copy that began after index 1 could start no engine at all,
although it reported `restorable`.

## Who archives the engine's files

| Option | Result |
|---|---|
| The engine runs `archive_command` | The user's program would start shells, and two processes would share one lock, record and manifest |
| The replica copies them into its own directory first | Twice the disk space for a day's output |
| **The replica links and verifies them, one segment of output at a time** | One command at a time, as documented. The log's segments go first, so a long day of output does not hold retention |

The first design archived the snapshot and stopped. But two engines certify a snapshot *after* the close, in the next segment, so such an
archive had a snapshot that its own log did not certify. Delaying the close's segment until then would keep a day unarchived while the
engines are down. The replica therefore closes a second, short segment.

## Which snapshot `init` takes

The ledger holds only the newest four certificates, and an archive's last close can be older than those. So `init` collects the certificates
while it replays the log. A standby's log is not replayed from its start, so its own list counts too. File names only locate files.

The newest snapshot is not always the best one: a standby can have it before it has the output that leads to it, and that output would be
lost to the firms. `init` then takes the one before, and the engines compute the rest. It goes back no further, because one missing file in an
old day would otherwise cause a replay of every day since. The standby finishes one snapshot's output before it takes the next, for up to
60 s, so that its two snapshots are never both incomplete in normal operation.

## The session table of a trimmed log

The table is read from the disk, so it is not served on the link of the log, whose thread also feeds the engine. A second link goes to the
log service's thread.

A replica offers the table at which its log often starts. A batch does not name its parent, so a standby starts one batch later, and that
table seemed to be unusable until the next checkpoint, which an idle log never reaches. The standby keeps the skipped batch in memory and
applies it to the table.

## After an upgrade

A test on the directories of 0.3.0 showed that the replica archived a snapshot of that release, for the close before the upgrade. No log
entry certifies it, so `init` could not use it. The replica now waits for the snapshot at the import entry, and for each segment's imported
form. It archives those segments only once its engine has [settled](archive-coverage.md), which includes the engines' agreement on their list, so the first close has
that list (`test_first_close_after_an_upgrade_archives_the_earlier_output`). By reading, an engine that is upgraded later and adds old output to the list can still leave an archive without the
new list until the next close. `init` then warns of missing output.

## An overnight upgrade and an archive

An engine without a served mark runs only the build that the log names. A standby has the declarations of an upgrade within milliseconds,
but an archive ended at the close, so the new build waited at the second site although it had no order to replay. Letting it pass after
ticks alone was rejected, because a timer can make a tick produce output. The replica now archives through the second engine's declaration,
if no order has followed the close. After an order it does not, since that segment would count as the end of a day.
