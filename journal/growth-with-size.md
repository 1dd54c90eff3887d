# Growth with size

A quadratic walk had stopped a log, because no test was large enough to show it. `tests/cluster/growth_campaign.py` therefore times the same steps at two sizes of each
count, a factor of 4 apart. A linear step then takes 4 times as long, and a quadratic one 16 times.

The host was a 32-vCPU VM with ext4, shared memory links, and a load average of 70 to 230 from other work. Each cell is one run, so a factor of 3 between two cells can be noise.
We believed a ratio only once the code or the CPU time explained it. Seconds, smaller / larger size:

| Step | 2,500 / 10,000 segments and archive files, with a checkpoint per 16 KiB | 1,000 / 4,000 snapshots and output files | 2,500 / 10,000 users | 250 / 1,000 days | 250 / 1,000 membership changes | 0.25M / 1M missed orders | 15,000 / 60,000 firms |
|---|---|---|---|---|---|---|---|
| Adding the items; the second adds 3 times as many | 333 / 604 | 76 / 246 | 48 / 126 | 146 / 325 | 114 / 574 | | 20 / 137 (`init`, 4 times) |
| `status` | 0.4 / 0.1 | 0.1 / 0.1 | 0.1 / 0.1 | 0.0 / 0.1 | 0.3 / 0.4 | 0.1 / 0.1 | 0.3 / 7.0 |
| `submit` | 0.4 / 0.1 | 0.1 / 0.0 | 0.1 / 0.3 | 0.1 / 0.1 | 0.2 / 0.3 | 0.1 / 0.0 | 0.1 / 4.7 |
| `set-rate-limit` | 0.3 / 0.1 | 0.1 / 0.0 | 0.1 / 0.1 | 0.1 / 0.1 | 0.3 / 0.4 | 0.1 / 0.1 | 0.2 / 5.0 |
| `close-day`, with its checkpoint | 2.2 / 0.3 | 0.3 / 0.2 | 0.3 / 0.3 | 0.3 / 0.4 | 0.8 / 0.7 | 0.3 / 0.2 | 0.4 / 6.4 |
| `hand-over` | 0.7 / 0.1 | 0.2 / 0.1 | 0.1 / 0.2 | 0.2 / 0.2 | 0.4 / 0.4 | 0.2 / 0.1 | 0.3 / 9.8 |
| An order after the leader's crash | 0.9 / 0.1 | 0.1 / 0.1 | 0.2 / 0.1 | 0.2 / 0.1 | 0.2 / 0.4 | 0.4 / 0.1 | 0.4 / 1.8 |
| Restart of a replica | 1.3 / 1.1 | 0.6 / 0.5 | 0.5 / 0.5 | 0.8 / 0.9 | 1.0 / 0.6 | 0.8 / 0.4 | 0.9 / 2.3 |
| Stop of the cluster | 0.7 / 0.5 | 1.0 / 0.9 | 0.4 / 0.4 | 1.3 / 1.2 | 0.6 / 0.4 | 0.9 / 0.6 | 1.2 / 3.6 |
| Start of the cluster | 1.5 / 2.7 | 1.2 / 0.6 | 1.1 / 0.8 | 1.4 / 1.9 | 0.9 / 0.9 | 3.3 / 2.3 | 1.2 / 5.0 |
| `verify` | 8.0 / 24 | 1.3 / 0.9 | 0.8 / 1.3 | 2.1 / 5.9 | 1.1 / 1.0 | 1.2 / 2.7 | 1.1 / 3.6 |
| Return of a wiped host | 31 / over 600, before its fix | 30 / 102 | 1.2 / 2.0 | 7.1 / 22 | 0.7 / 0.9 | 2.3 / 4.1 | 1.0 / 3.3 |
| `tail` | 3.5 / not run | 0.1 / 0.1 | 0.1 / 0.2 | 0.3 / 1.0 | 0.5 / 0.7 | 1.1 / 3.3 | 0.3 / 2.8 |
| A new standby | 109 / not run | 26 / 59 | 0.8 / 0.8 | 7.6 / 20 | 0.6 / 0.7 | 0.6 / 1.4 | 0.6 / 2.7 |

| Count | Its own steps |
|---|---|
| Segments | `verify --archive` 5.9 / 17, `tail --archive` 7.8 / 8.7, `export` 7.1 / 5.4 |
| Output files | `snapshot` 0.2 / 0.2, `tail --output` 0.1 / 0.2, `export` 1.9 / 5.2 |
| Users | A repeated import 0.4 / 1.2, `list-gateway-users` 0.5 / 1.4, `gateway-user` 0.1 / 0.2 |
| Missed orders | The first commit with the returning replica as the only partner 3.2 / 2.7 |
| Firms | `firms` 1.8 / 13, `show-firm` 0.3 / 0.8, `add-firm` 0.4 / 3.5, `rotate-key` 0.6 / 15 |
| 8,000 / 32,000 routes | `move-keys` 1.6 / 6.3, `close-day` 0.6 / 0.7, `routes` 0.1 / 0.2, `status` 0.1 / 0.1, `submit` 0.1 / 0.4, a restart 1.8 / 1.6 |

The columns of output files, users and membership changes are from after the fixes, and the others from before.

## What grew too fast

| Step | Before | After |
|---|---|---|
| [A backfill](bugs/bug-backfill-lists-all-segments.md) of 10,000 segments on tmpfs, both runs at once | 2,759 segments in 240 s, with 172 s of CPU | All in 73 s, with 28 s of CPU |
| [`tail --output`](bugs/bug-old-output-passes-all-newer-segments.md), 1,000 / 4,000 files | 0.24 / 9.1 | 0.14 / 0.18 |
| [A wiped replica's replay](bugs/bug-command-copies-whole-registry.md) of 2,500 / 10,000 users | 2.3 / 7.1 | 1.2 / 2.0 |
| [`status` beside a liar](bugs/bug-large-status-takes-quadratic-time.md) with 42,000 list items | 1.7 to 2.8 | Not timed |

## What did not, or stays

- **Firms.** The second size ran while all other work had only eight cores. Repeated on a stopped cluster, `status` took 0.11 s and 0.54 s of CPU, mostly to parse and sort the keys of `cluster.toml`.
  The other commands were not repeated. `init` syncs each key's file.
- **An import of users** is linear, at 17 ms per user on this host: one password hash, one command and its queries, in turn. We had expected the registry's copy to dominate, but it was about 1 ms.
- **Each process verifies every stored membership change** when it loads its directory, at about 0.3 ms each. Each also searches the earlier ones for retired keys, which by estimate matters from about 15,000 changes.
- **Scans in memory remain,** once per file or poll: an engine's plan and manifest, and a replica's search for the next segment to archive. At these sizes the syncs of each file hide them.

## Other leads

| Lead | Result |
|---|---|
| A standby of a superseded site gives no warning | Refuted by reading: it warns at a terminal halt |
| A market's gateway process stays down after exit status 2, and a market's standby stops on a full stdout | Refuted by reading: the first restarts after 3 s, and the second goes through `write_service_output()` |
| A fetched snapshot ignores the replica's reserve | Refuted by reading: `fetch_snapshots()` checks it |
| A liar's lists fill the 64 active downloads, or hide an index | [Fixed](bugs/bug-lying-engine-stops-standby-snapshots.md) |
