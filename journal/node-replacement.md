# Replacing a replica's key

**Problem.** Registers, view records and checkpoints hold signatures of the old key, and must stay
valid. But a key that stays valid for ever is a faulty replica for ever. The memory nodes verify
certificates too, and never read the log.

| Option | Result |
|---|---|
| Swap the key in `cluster.toml` | Every old checkpoint that it signed is refused. After two replacements a wiped replica cannot prove any old position, and the registers make correct replicas look faulty |
| Accept both keys | The old key plus one liar can certify any pair view |
| The new key in the log | A memory node would have to believe a replica, and a wiped replica needs the key before it has a log |
| The old key is valid up to a view that the command names | The command can commit in a later view than the one in which it was signed, and that view's certificate may bear the old key |
| **Retire the key in the log, then bound it in `cluster.toml`** | Chosen |

Once both peers have committed the retirement and work in a pair view W, they refuse the old key's
links, so no later view has its signature. W's certificate outranks everything that the old key can
still sign. So the file can say "valid up to W" without invalidating any certificate that matters. This
needs the old process to be stopped or to be the one faulty replica: a correct one that has not seen the
retirement could still form a pair with a liar. The command refuses while the node answers.

Restarting the peers to read the new file is impossible, because only two replicas are up. Every
handshake and connection attempt therefore checks the file's modification time, in clients too. Nothing
polls. Signatures were first verified only against the last snapshot, which was unsafe
([protocol-review.md](protocol-review.md)); now one that fails checks the file too.

A stolen old key and a liar can still forge a checkpoint below the bound, so
[a running replica does not trust one](bugs/bug-former-key-forges-checkpoint.md).

The argument was not model-checked. `test_maintenance.py` replaces all three replicas in turn under load
and requires that no replica counts an invalid message.
