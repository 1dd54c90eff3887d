# The losses and wrong answers that remain

Each case has an expected-failure test. A model checked the arguments on paper; none is machine-checked.

## No fix exists

In each case two runs give the deciding process the same inputs, and need different answers.

| Case | The other run | What would separate them |
|---|---|---|
| A void `add-firm` of 0.3.0 leaves a valid key | `init` created that firm. With the 0.3.0 program, `init --firms 3` and `add-firm` gave the same `cluster.toml` and key files as `init --firms 4`, apart from the random values. Only the void entry differed | `added_firms`, which the upgrade asks for |
| A copy without a logged build needs `accept-build` | The first site ran another build. The copy ends before any engine's record, so it has no build, digest or output to compare a replay with | Engines that serve nothing until a standby has their record, so that a lost standby stops the exchange |
| A restored machine image forks the log beside a lagging host | The host stopped at the time of the image, and the third host failed then too, before any later order. The restored host and the lagging one must continue there, because only one host is down | A counter outside the image, such as a hypervisor's generation id. A wall clock shows only a downtime |
| A copy at the original's host name and path, or a clone of its volume, writes to the original's archive | The original is lost, and its backup is restored there, or its volume is moved. That directory must archive, and list its recovery. The replica cannot read the archive | An option that every restore needs, which operators would then pass in a rehearsal too |
| A command is void after a failover from a standby that was stopped, or [silent for over 15 minutes](commands-and-the-standby.md) | That standby was retired, and the command must succeed without it | A logged list of standbys, which the operator maintains |
| A replica that was away for longer than its peers' retention has a gap in its archive | It never returns. Peers that kept the log for it would fill their disks. The other two archives have the entries, and `close-day` and `verify` name the gap | A command that reads an archive, so that a peer could serve its own |
| Partition 0 is recovered from a backup that precedes `add-partition` | The cluster never became a market. Log, `cluster.toml` and directory are equal, and the added partition's address is unknown | The current directory, which the procedure asks for. Starting every recovery halted does not help, because `resume` has the same inputs |
| A partition that missed a suspension serves the firm when it returns | No suspension was given. Partitions have no links to each other, and the command has exited with 1 | A partition that trades only while it hears the others, which gives up their independence. A restart is no signal, because a network fault has the same effect |

## A client that is not polled during a halt

If the engines answer no halted orders, such a `Client` accepts an order that commits after the resume.

One attempt was reverted: `submit()` polled once if no order was outstanding and the last poll was 50 ms old. Its test passed, but an independent test by a model found these faults. The causes of the last three are from reading.

| Trigger | Result | Cause |
|---|---|---|
| A `MarketClient` is not polled from a halt until after `close-day` has moved a key | The key committed in its former partition, which was a new fault (reproduction `idle_market_client_uses_outdated_map`) | It checks its map before `Client::submit()`, whose poll then read the resume |
| The halt is 25 s old, on shared memory | The order committed after the resume (`idle_client_misses_overwritten_halt`) | Liveness reports had overwritten the halt in the response ring |
| The client is idle for 60 s, on the network | The same (`idle_client_misses_halt`) | The newest reports were probably still at the sender |
| Two replicas restart in turn | The same | The links were closed, and the old reports still counted |

It also made `submit()` read the clock and allocate. One poll cannot show that a report is recent. A fix must refuse orders after a pause until two replicas have answered a new request,
which adds a round trip and a refusal to the first order of a client that polls rarely.

Three other designs were checked against those triggers on paper, and not built:

| Design | Why not |
|---|---|
| The leader closes a session whose order it refuses in a halt | After two restarts, the order reaches one replica or none. It first arrives after the resume, and then equals an order that was submitted after it |
| The client reopens a session whose orders a halt blocks, as the gateway does | It misses a client that is not polled until after the resume. It also ends sessions that the manual keeps open, so an engine cancels their resting orders |
| A resend names the number of halts that its client knew when it accepted the order, and the replicas refuse a lower one | It covers every trigger. But sequences have no gaps, so the refused order ends its session too, also when it was submitted before the halt or after the resume and merely needed a resend. It changes the signed resend, and what counts as censorship |

An engine that declares `answers_halted_orders()` has none of this, because each such order then has a definite place in the log.

## A gateway without the current gateway key

It cannot learn that a user was removed. `gateway-user` then exits with 1 and names it, unless the operator declares it stopped.

| Option | Result |
|---|---|
| End the connections when the replicas refuse the key | Tried, and the expected-failure test passed. But each `rotate-key gateway-0` then disconnects every user of a gateway until the new file arrives there, and the example engine cancels their orders. The new key exists only once that command has run |
| Answer the former key's query for disconnections | A leaked key would keep its links, and learn users' names |
| The replicas close the user's session | Not built. It needs a new rule in the lanes and a new section in the table, and leaves a user that only reads |

`suspend-firm` stops such a user's orders at a definite index.

## Two close silences

A follower must accept a withdrawn disconnect for a while, because a correct leader may have proposed it before the withdrawal arrived. That time is about 0.1 s in a rack.
So a lying leader can combine two silences that reach their timeouts that close together. Both followers have then heard nothing, at the same time, for the timeout less 0.1 s: 4.9 s by default, or
0.15 s with closed links. Adding 0.1 s to the timeout would only restate that bound, and delay every disconnect.
`Administration.LeaderThatIgnoresWithdrawalsCombinesNoCloseSilences` shows the extreme, in which that time exceeds the timeout.

## Leads

| Suspicion | Result |
|---|---|
| A repeated `recover --export --partition` overwrites partition 0's excerpt | [Reproduced and fixed](bugs/bug-repeated-export-overwrites-other-partition.md) |
| Restarts postpone the expiry by age | [Reproduced and fixed](segment-ages.md) |
| `kClosed` without a close entry, if an open's acknowledgments were lost | Refuted by reading. `send_open()` ends the session only before its first open, or once two replicas report another open of its generation or a later one. No session of that client is open in the log then |
| `read_engine_history()` ignores `kChangeMembership` | Refuted by reading. It passes every command and its message to `Registry::apply_command()`, which retires the engine |
| `export --archive` refuses a valid range of an archive that ends in void entries | [Reproduced and fixed](bugs/bug-export-refuses-archive-with-void-end.md) |
| The conversion of an engine's files mishandles a volume at `output` | [Reproduced and fixed](bugs/bug-conversion-drops-linked-output.md) for a relative link |
| `restore` adds nothing on a host that was reinstalled from its bundle, and exits with 0 | Refuted by `test_restore_names_the_entries_that_a_reinstalled_host_lacks`: it exits with 1 |
| After `restore` and `recover`, engines without files lose or change output | Refuted by `test_engines_recompute_the_output_of_a_restored_log` |
| A local `recover` moves unarchived segments to `superseded-N` | True by reading, and no loss. The files stay, and the source trimmed those entries only after archiving them |
| A partial file of a killed `cp` fails `verify --archive` for good after a wipe | True by reading, and no wrong answer. The file is damaged, and the report names it |
| The standby deletes the snapshot that it reports | Possible by reading, after two snapshots whose output no engine supplies for 60 s each. The copy then has all output up to the reported index, and two later snapshots, so it is restorable as reported. `promote` warns of the later gap |
| A lying engine logs a list's digest with a false size, which shares the download of the true one | Not run. By reading, the certified list is requested first in each pass, so only a peer's uncertified list can be blocked, during the upgrade from 0.3.0 |
| The open segment ignores retention | True, and documented: it keeps at most `segment_bytes` |
| An engine without trimmed output refuses to sign a range, or refuses a fifth extract of one key | Not run. Both are refusals, in which `export` exits with 1 and writes no file |
