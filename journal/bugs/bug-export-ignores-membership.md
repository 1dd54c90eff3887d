# `export` failed after spares had replaced two hosts

`export` verified the signatures with the keys that its directory had at the start. Its links followed the membership, so it reached the new replicas, and then reported
that they had sent invalid signatures. A directory that cannot store the changes failed on every run. It now fetches the changes first. A promotion during the
export affects one signer, and the other two suffice.

`export --archive` looked for `keys/replica-N.key`, which a spare's host does not have. After two promotions, no two hosts could sign an extract of trimmed entries.
It now asks for the key file of the seat's holder.

The procedure for a recovery across hosts also told the operator to copy `engine_keys` from the operator's `cluster.toml`. Following a change does not rewrite that file, so this restored
the key of the replaced host's engine and locked out the new one. The recovered file already has the current keys, and the step is gone.

`test_all_three_hosts_are_lost_in_turn` runs both kinds of export.
