# Automatic session numbers

## Problem

A process chose its session number by a lock on the key file. `rsync` or `tar` replaces that file's inode, a second process then
took the same number, and the engine canceled the first one's orders. A second host did the same.

## Options

| Option | Result |
|---|---|
| Lock the directory, or a file of its own | Rejected. It can be replaced too, may be read-only, and does nothing for a second host |
| A conditional attachment that a replica refuses while another link has the slot | Rejected. With one replica down, two clients can each win one replica |
| **Ask first, as `may_supersede = false` does, and try the next number** | Chosen. The open's generation makes it a compare-and-swap in the log |

The question needed a link of the firm's own, so `Attach` got a form that only proves the key. Shared links stay shared, with one
signature per session as before. An open takes one more round trip. The lock remains, because it avoids the wait below.

A restarted process must get its old number, which is an account in the example engine, although the replicas may not yet have seen
its predecessor's links close. So a session waits 1 s before it moves on. One that fetches a history also waits for the disconnect timeout.

## What we broke on the way

A probe is no heartbeat, so the replicas did not know of the client until its first one. A process that died within that second got its disconnect
entry only at the timeout. `test_forked_child_does_not_delay_the_disconnect` found that; the open is now followed by a query.
