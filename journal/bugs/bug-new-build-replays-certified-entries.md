# A new build replayed entries below a certified snapshot

An engine without files, or with an old snapshot, replayed the log from there unless it was four snapshot intervals behind. With the
defaults that is 40 million entries, so a replaced host normally replayed earlier days under today's rules.

| The build | Seen |
|---|---|
| Had dropped rules version 0 after two snapshots, as the documents allow | `index 1 needs rules version 0` at every start. `slotlog snapshot` did not help |
| Had other rules since a close | A reported divergence, one of the two after which an engine stops |

A starting engine now fetches the newest certified snapshot before it applies an entry.

| Option | Result |
|---|---|
| Wait only after the error about the rules version | Keeps the divergence, and a crash on an old message format |
| Always wait for the snapshot | A second site whose copy has no snapshot never starts |
| Replay if the peers lack the snapshot | The first engine of such a site replayed, the others fetched its snapshot, and two lacked the output of an earlier release, which no certificate's chain names. `test_failover_keeps_delivered_output` showed it |
| Replay if they lack the snapshot or the list of imported output | Chosen. With a peer down, the engine decides after 5 s |

The runbooks had the same fault: their `--replay` started at index 1, so after any change of rules at a close it reported a difference and
ended the runbook, also the one for an entry that stops all engines. They now pass `--from`.

Tests: `test_new_build_replays_no_entry_below_a_certified_snapshot` and `test_runbook_replays_no_entry_of_earlier_rules`.
