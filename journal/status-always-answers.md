# Status that always answers

## A slow disk

A replica on a disk of 1 MB/s gave no `status` for over 30 s. It was installing a checkpoint: it stopped all threads, the control thread included, and then wrote
its buffer to that disk. The same held for a shutdown, a restart with room for more firms, and the retries after a write error.

Stopping the control thread last would cover only the first half, because the listener belongs to the `Replica` object that is then rebuilt. `InterimStatus` instead takes over the
endpoints before the other threads stop, and keeps them until the next `Replica` listens. It must allow every role and defer to an outdated key directory, because a client
takes a refused role for permanent. At a process's first start it begins once the storage has taken its lock, which shows that no other copy has the endpoints. It then knows
only the operator keys of `cluster.toml`, which is safe for an answer that only says `starting`.

Our first version gave the usual minimal status on the usual socket. But `replace-node` takes a reachable replica that is not `recovering` for one with its state, and `up` takes the socket
for a finished start. So that answer is not `reachable`, and has a socket of its own.

## A hung `cluster.toml`

Each handshake checked the file on the listener's or the dialer's thread.

| Option | Result |
|---|---|
| A thread polls the file, and callers take its last result | Rejected. A node that starts just after the file was replaced would be refused, and that refusal is permanent |
| A thread per `LiveConfig` | Rejected. A process may have 2,000 clients |
| **One thread per process; a caller waits for its check for at most 0.5 s** | Chosen. While the volume works, nothing changes |

All connectors check their keys at the same instant of each second, so a handshake accepts a check that began within the last 1 ms. One caller has no timeout: a signature
that fails with an outdated key would prove a correct replica faulty, and waiting is only a pause. The thread was detached at first, which Valgrind reports as a leak in
every client. It is now joined at exit unless it hangs.

That caller still has no timeout. Both possible answers are unsafe while the file may have a newer key, and a third answer would have to pass through every check of a certificate.
The replica then counts as the one that stalls. `LiveConfigTest.InvalidSignatureIsRefusedWhileTheFileHangs` is expected to fail.

## A hung volume

Each status checks that the node's files are in place, and those calls of `stat` blocked the answering thread. They now run on a thread of their own, with the same 0.5 s.
Returning the last result would have let `wait-healthy` pass for a node that cannot restart, so the answer has `files_stalled`. The cost is one thread start per status.

## A rotated operator key

A replica that is catching up cannot tell a rotated key from a valid one, so it tells every operator only its state, its reason and its `disk_level`, because a full disk may be why it never catches up. It uses the condition under which it
refuses subscribers, and also waits for the memory nodes: a test showed that a wiped directory looks intact until they have answered. Requiring a confirmed catch-up instead would hide all diagnostics exactly when no quorum exists.

## The interim listener and name servers

The listener that answers `status` while the threads stop resolved the replica's own host name anew. With a silent name server, SIGTERM then took 60 s; the teardown of
`test_links_return_while_no_name_resolves` showed it.

| Option | Result |
|---|---|
| The interim listener skips an address that is a name | Rejected. `status` over the network would not answer in the clusters that use names |
| The old listener hands over its sockets | Rejected. The replica that follows an installation listens anew too, so three owners would pass them on |
| **A process resolves each host that it listens on once** | Chosen. A listener never followed a change of its own address; that needs a restart, as before |
