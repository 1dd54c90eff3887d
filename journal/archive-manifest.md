# A manifest for archives, and `slotlog restore`

## The problem

An archive was only its segment files, so readers inferred the rest. Three wrong answers followed, each with a test that showed it:
`verify --archive` passed without the first or last files, `tail --archive` without a cluster directory printed void orders, and a
`cp` of an archive of 0.3.0 replaced a live segment. The start-up code that adopted copied files had 279 lines and four suffixes.

## The manifest

slotlog cannot write to an archive. It only runs the user's command with a file, and the documents promise unique names, on which
commands such as `cp -n` and write-once stores rely. The sizes below are calculated for a day of 6.5 hours at 1.5M orders/s: 23,000
segments, and 108 bytes to list one.

| Option | Result |
|---|---|
| One file under a fixed name | `cp -n` keeps the first version for ever, and a command that refuses to overwrite stops retention |
| A whole new version after each segment | 2.5 MB at the close, and 29 GB per day in all. It never stops growing, and an archive that is split by day lists files that it lacks |
| A whole version only at the close | Segments that retention archives during the day are unlisted for hours, and a cluster without closes has no manifest |
| A trailer in each segment | A missing last file takes its trailer with it, and a recovery has no file to write to |
| **An append-only part after each segment** | About 220 bytes and one more command per segment. The replica stores no list. A split at a close needs nothing |

A part also states the range of its day so far. Without that, removing the first segment together with its part went unnoticed.
A removed last segment and part show only against the replica's own record, so that check needs `DIR`.

A first draft wrote the part before it allowed the segment's removal in every case. On a full disk the part has no block, and only that
removal frees one, so the next part lists the segment instead.

Between `recover` and the replica's next start, the archive does not know of the recovery. `recover` could run the command, but with
several hosts it runs on one of them, for all three replicas.

## `restore`

| Option | Result |
|---|---|
| Copy the files and keep the adoption | Nothing can protect a live file from `cp`; see `bug-restore-overwrites-live-segment.md` |
| Link the archive's and the replica's files as one archive | The linker starts at the highest tip. After a recovery without new entries that is a void one, and after a disputed recovery the void index rejects entries that the chain proves |
| **Walk backwards from the replica's own tip** | Each range is written by the class that repair uses, and joins the log only if its chain reaches a trusted tip. No void index is needed, and every prefix of the run is a valid state |

Two guesses were wrong. The end of the replica's files is not the end of its log: a session table at a close makes a replica intact
although its last segments are gone. And `recover` still has to refuse files with an archive's name; without that, a test showed it
moving a log of such files aside as if it were empty.

## Valid entries in a file with void ones

The earlier fix selected such a file's valid prefix only under four conditions. Now the file's tip is lowered to its last valid batch,
and the files are linked again, so damage and overlaps need no rule of their own. A first version did that only for unselected files,
and missed one that was selected as the predecessor of a short file within it.

## An unread page in an export

An export cannot tell a passing read error from a bad sector. It now marks the excerpt, and `recover` refuses to give up entries for a
marked one unless the operator says that the error persists.
