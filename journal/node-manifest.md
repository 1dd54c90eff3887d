# One manifest per node directory

## Problem

A replica's directory had eleven marker and side files, each with its own rule for damage. Two of them, `segments-checked.*` and
`segment-times`, told copied segments from the replica's own by inode numbers, birth times and change times. That took three fixes, and
a segment that was [copied with the clock set back](bugs/bug-backdated-segment-is-not-checked.md) still passed, so a replica served another cluster's orders.

## Which segments a start trusts

A copy can have the name, size and times of the original, so only a read tells them apart.

| Option | Assessment |
|---|---|
| Check every link at each start | No state. It reads the last frame of each segment, up to 1 MiB, which is about 2 GB per TB of log |
| List names and sizes, and call `stat` | Full segments differ in size by a few sectors at most, so a foreign one often matches |
| List names, and check a file when a reader opens it | A constant start, but the start succeeds and the error comes during trading |
| A list that every writer of segments updates | Repair, backfill, restore, import and recovery would each need a crash-safe order of two writes |
| A list of checked links that is only a cache (chosen) | Two sectors per segment. No writer knows of the list: a changed file has another fingerprint, and is checked |

The first guess was that the salt identifies a file. It does not: a recovery cuts a segment and continues it, so the void original has
the same first sector. The fingerprint therefore includes the size and the last sector.

A start after `kill -9`, until the threads run, with 2,303 segments of 1 MiB, on a busy 32-vCPU virtual machine. The earlier code
was built with `-O2`, and this code with `-O1`:

| Code | Reads | MiB | Time of five starts, ms |
|---|---|---|---|
| Change times | 198 | 8 | 87 to 101 |
| No list, as at the first start (one run) | 9,410 | 85 | 393 |
| With the list | 4,809 | 26 | 111 to 125 |

That is about 12 us per segment, or 50 ms per TB with the default segment size. The last frames of those segments were short, so the second row understates its cost.

## The file

Empty marker files were immune to a damaged sector, and `archive-gaps` could not be written on a full disk. A manifest that is replaced by
`rename` would lose the first property and keep the second fault. So it has two copies with spare space, overwritten in place. It needs no sequence
number: a read prefers the first valid copy, and a write changes the other one first. With both copies damaged a node refuses to start, because
an empty manifest would forget an interrupted import.

Four files stay:

| File | Why |
|---|---|
| `state` | Earlier releases read it first, and recognize a later format only by a checksum over the whole file |
| `segments/start` | It moves with the segments in one `rename`, and stays with them on a separate volume |
| `fenced`, `archived` | Deleting them is a documented action of the operator |
