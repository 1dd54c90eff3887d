# Operating a market

**Problem.** A market is P logs with no common order, so no command is atomic across them. Some 40 subcommands were written for one log.
A partition can be down for hours, and a suspension or a new key must not wait for it.

## Running a command everywhere

| Option | Result |
|---|---|
| A control log that every partition follows | Not built. One more log whose loss stops all administration, and each replica would have to verify another cluster's entries |
| Two-phase commit | Not built. A partition that is down blocks a suspension in all others |
| The same command in each partition, made repeatable | Chosen. The price is that partitions can disagree, so that has to be visible |

Most commands re-execute themselves once per partition (`cli::MarketCommand`), and so needed three changed lines each. That fails for a command that generates
something: P processes would make P keys or passwords. Those run in one process (`admin::MarketClient`), which drops a partition at its first failed step.
A cluster is the case of one partition, so there is one implementation of each.

## An incomplete key change

| Option | Result |
|---|---|
| Partition 0 decides, and the others follow | No rotation while partition 0 is down |
| Keep the key in `NAME.key.new` until all have it | An operator that rotates its own key is locked out of the partitions that work, for as long as one is down |
| Save the key at once, and leave a marker file | Chosen. The next run finds the marker and logs the same key. An operator reaches the late partition with its `.former-N` key |

Passwords need no marker. The hash is encrypted once, so all logs have the same bytes, and a repeated import copies those from a partition that has them.

## Finding a disagreement

Querying each firm in each partition takes 600 round trips times P, and `status` promises 2 s. Each replica instead reports three digests without any index,
over the firms, the effective keys and the users. They say which partitions differ but not which firm; `firms` does.

## Adding a partition

The obvious way starts an empty log and then copies the state. Between the two a suspended or revoked firm can trade there, and an interruption leaves it so.
`add-partition` instead runs the six new nodes in `partition-K.new` on shared memory, logs the state with the ordinary commands, compares the digests, stops
the nodes, and renames the directory. Writing those entries into segments offline would have been a second writer of the log's format.

## A directory without the added partition

The count of partitions was inferred from the directory, so a suspension from an older copy missed the new partition and succeeded. It is now in the logs.

| When `add_partition` is logged | Result |
|---|---|
| After the rename | Rejected: a suspension from another directory between the copy and that entry is missed without an error |
| Before the copy | Rejected: a failed addition would leave a partition that never exists |
| **After the copy, in partition 0, as the command that directly follows the copied ones** | Chosen. Any other command either fails the addition or sees it |

The entry has the digest of the new cluster id, and the staging directory has the entry's number. A repeat so tells its own interrupted run from another operator's partition of the
same number. The other partitions log the entry afterwards, so that they can answer while partition 0 is down.

## The close

Without `--day`, each partition used to decide by itself whether its day had an order. An idle partition would then stay a day behind. The market now picks
one number. If the days differ it only completes the latest close, even if orders have followed: a close cannot be undone, and one more run costs nothing.
