# Promoting a second site

## The problem

A failover was `init --from-cluster --from-archive`. It hashed the whole log twice and wrote it three times, or six with bundles, and did the same with
the engines' output. Nothing could stop the old site, so even a planned move relied on the operator to lose no order.

## Linking instead of copying

`promote` runs the same successor code, with two differences. The replicas get hard links to the standby's segments, and the recovery that starts the
generation skips its pass over the whole log. The engines get links to the output that the standby's manifest lists as complete.

| Option | Result |
|---|---|
| Reflinks | ext4 has none |
| Link the sealed segments, and copy the last | Wrong: a replica that has lost its later segments continues a sealed one, and would write into the others' files |
| **Link all, and copy a segment with several links before it is continued** | One rule in `SegmentAppender`, which also covers the standby when it continues its copy |

Output files need no such rule, because a repair writes only bytes that have the certified digest.

Three alternating runs each, on ext4, with segments of 32 MiB, a checkpoint every 16 MiB and no engines. The 32 cores had a load average near 100.

| Copy | `promote` | `init --from-cluster` |
|---|---|---|
| 97 MiB | 1.58, 1.51, 1.47 s | 4.05, 3.32, 2.98 s |
| 976 MiB | 1.97, 1.69, 1.49 s | 14.92, 12.90, 14.44 s |

The price is that nobody reads the older files at the promotion. `init` keeps the full verification.

## Replacing the directory

The successor is created in `promotion.tmp`. Moving the old `cluster.toml` away is the commit point: before it a repeat starts again, so it sees whatever
a restarted standby has copied meanwhile, and after it a repeat only completes the renames. `promoted-generation` keeps a repeat after the success from
making the new site's orders void.

## The terminal entry

| Option | Result |
|---|---|
| A new action, and a flag in the registry | Every engine and reader would need to learn that it is a halt. The successor would need a way to clear the flag |
| A halt that fences the generation that logged it | `recover` at the old site adds 1, and would end the fence |
| **A halt whose `key` names the lowest generation that may log another command** | No new state: it stays the registry's last command. The number is a successor's, far above any recovery's |

Orders are refused while it is the last command, also if the engines answer halted orders. Ticks and session entries still commit, because the engines
certify their snapshot in ticks. So the output of a timer or a disconnection after the copy's end is void.

`--planned` runs the standby's code in its own process. Signalling a running standby would race with its supervisor's restart.

## Old session names

A table of each firm's first void sequence would have to come from the engines. The gateway instead reads the message before the requested one. If its index
precedes the first void index, both sites computed it, and all earlier ones, from the same entries. Two sites can each have run `accept-build` with
different effects under the same letter, so only a name without that letter qualifies.

## Before the halt

The steps after the terminal halt need two engines and a route from the standby to one of them. `--planned` now runs those same steps once before the halt, with an
ordinary snapshot. Reading `status` instead would not show a firewall between the sites. `spec/site_promotion.pml` models the halt. Its wrong variants show that the
argument needs all of these: the copy has only durable entries, the fence outlasts a `recover`, and halted orders are refused.

## Starting the site

`--up` continues as `up`, which has gained `--gateway`. As the default it would make a script that waits for the exit hang. A daemon would have no supervisor, and
would make a following `up` fail.

## Fail-back

| Option | Result |
|---|---|
| Link the old replica's segments | Rejected on paper: the last kept segment has void entries, and one replica's files are not verified |
| Use the old files without an option | Rejected on paper: a liar's files, or a new site that has trimmed their end, would stop a standby that works without them |
| **`--from-replica N` stages the verified batches up to the first void index** | A partial copy is a valid prefix, so a crash needs no rule |

The engine's output is copied without its manifest. The mirror reuses each block that has the certified digest, so it needed no change.

## Not built

- With `--hosts` the bundles hold the history, and their transfer grows with it.
- A gateway rejects the old session name once `accept-build` has changed it.
