# One migration, and a check of the layouts

## Problem

The buffer code read three layouts: format 1, that of 0.3.0 with a tentative root, and a later one with checksums in bytes that 0.3.0
left zero. The last was still called format 2, so 0.3.0 opened it. In the same way `SessionOptions` gained a field in its padding under an unchanged
soname, and an older program passed that padding as `may_supersede`. A rule in the documents had forbidden both.

## Converting a buffer

| Option | Assessment |
|---|---|
| Require a clean shutdown before the upgrade | No code, but a node that was killed could not upgrade without its old release |
| Copy the entries to a new buffer, and rename it | It needs a second 512 MiB in `/dev/shm`, and a reader for cuts whose blocks were overwritten |
| Replace the first page by one write (chosen) | The entries have not changed since format 1. One page of tmpfs is atomic under `kill -9`, and one sector under a power loss |

A buffer of format 1 has no lane regions, for which the ordering thread used to copy each cut until the next clean shutdown. A start now runs the shutdown
itself and opens the storage again, which also covers a raised `lane_count`. The copying code stays, because a buffer on disk needs it.

There is no record that the migration has completed. Each step looks for its old files, which costs one directory listing per start, and so also converts a
restored backup. `test_migration.py` kills the first start before each write, sync, rename and removal, and compares the report of `recover` and the manifest
with those of an uninterrupted start.

The first version converted the replicas of a 0.2.0 cluster during `recover` although two memory nodes' volumes were swapped, because
0.2.0 has no owner files. The checks of all six nodes, their records included, now precede the first change.

The memory node's record grew in format 3. Run on the files of a killed node, the programs of 0.3.0 then found no valid checksum in its live file, took it
for a blank node's and overwrote it. So that file now has a record of the old size that holds only the version, and its slots follow in the same pages.
Only running the old programs showed this: the tests had checked the version of the shutdown record.

`cluster.toml` cannot be migrated: each client has a copy, and the operator's copy may be on another host. Its parser accepts the old comment beside the new `added_firms`.

## Checking the layouts

| Option | Assessment |
|---|---|
| `static_assert` on sizes | Misses the field in padding, which is the case that happened |
| `abidiff` | Needs another build with full debug information, and sees only types that exported functions reach, so no message or stored structure |
| Golden bytes | Covers only the values that someone remembered to add |
| libclang on the headers and on the callers of the codec (chosen) | No build; about 75 s of CPU time. The baseline is text, so a review shows the change |

Only the last was built. With a baseline of 0.3.0, the source of `6403a968` fails with `may_supersede` at offset 13, and with a second
field in padding that nobody had reported, `Entry::is_legacy` at offset 41. The C header has had only additions, so its soname stays.
A renamed field also fails the check. That is the price of detecting two swapped fields of one type.
