# The checks of a failover

## The problem

`promote` trusted its operator and its files. Independent tests made it discard longer logs, run beside a live site, spread damage, drop a partition, and fail after the
terminal halt. Each time it had the evidence at hand.

## Before the irreversible step

| Option | Result |
|---|---|
| List the steps that can fail, and test each before the halt | The earlier design. It had missed mounts, damage, free space and the operator's key |
| **Create the successor before the halt, check it, and delete it** | Any step that is added later is covered. It runs while the old site trades |

An unplanned promotion has the same checks between its creation of the successor and the first rename. Each refusal has its own option, so accepting one loss accepts no other.

## Comparing the local replicas

Only orders and commands beyond the copy count. Ticks and the disconnects of a crash follow almost any copy, and would make the option a habit.
Replicas on other hosts cannot be compared, unless they run, in which case the next check refuses.

## A running site

The probe dials with a new key and takes a refusal as an answer, so an unplanned promotion still needs no key. A site that sends no reset costs 3 s.
A site that the second one cannot reach is not fenced. That needs a lease, with which a loss of the second site would stop the first.

## Damage in the copy

| Option | Result |
|---|---|
| Scrub in the standby | Not built. It finds damage earlier, but not that since its last pass, so `promote` would still have to read |
| Verify only with `--planned` | An unplanned promotion would give the damage to all three replicas while an archive could still repair it |
| **Verify by default, with `--skip-verification`** | The time of an unplanned failover grows with the history again |

A copy of 1,011 MiB in the page cache, on ext4 and four cores with a load average near 100, took 2.37, 2.50 and 2.67 s, and without the verification 1.62, 1.54 and 1.54 s, alternately.
That is about 1 s per GiB. At a day of the target load, reading the copy exceeds the 15 minutes for a failover. Such a site runs `verify --archive` beforehand, and skips it.

## Volumes

Moving each volume's contents would keep the mounts, but replaces atomic renames by copies between file systems, each with its own recovery from a crash. `promote` refuses instead.

## A forged suffix

After a power loss, the three disks usually end at different indexes, and the longest has acknowledged orders that no other has. A liar's files look the same: orders
are unsigned, and the peers' votes were in memory.

| Option | Result |
|---|---|
| Drop what only one replica has | Loses acknowledged orders in nearly every power loss, and durable ones if one disk is lost too |
| Require an option to keep it | Every usual recovery would pass it, so it would stop no liar |
| Compare the epochs | It would stop the reproduction, whose liar had restarted, but not a liar that keeps its epoch |
| **Refuse if both peers are intact and neither voted for it** | Closes the case without a power loss, in which the report even said that nothing is lost |

With `durability = "disk"` the peers stay intact. Otherwise the report names the range, and `--source` drops it.

## Not fixed

[The remaining losses](remaining-losses.md) has the arguments for the first four.

| Case | Why |
|---|---|
| A command such as `revoke-firm` is void after a failover from a stopped standby | The second site has no trace of it. Such commands [wait for a standby that runs](commands-and-the-standby.md) |
| A copy that ends before the engines' first logged build needs `accept-build` | Such a copy has no certified output with which a replay could be compared |
| A whole machine image, or a memory node, is restored from a backup | No file on that host shows it, and its peers' records are already compared. The rest needs a counter that a restore cannot reset |
| A void `add-firm` of 0.3.0 leaves a valid key | Neither `cluster.toml` nor the kept log separates that firm from one of `init` |
| `--timeout` of `--planned` ignores a slow transfer of output | Not reproduced. The trial before the halt copies all but the last seconds of output, and a repeat keeps what it has |
| The standby does not fetch an added partition's `cluster.toml` | No message carries it. The copy is not `restorable` until the operator supplies it |
