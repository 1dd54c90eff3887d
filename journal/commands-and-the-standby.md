# Commands that must survive a failover

**Problem.** `revoke-firm` reported success, the first site was lost within the standby's lag, and the revoked key [traded at the second site](bugs/bug-failover-voids-confirmed-revocation.md).

| Option | Result |
|---|---|
| The promotion reads evidence in the files that the command wrote | Not built. `revoke-firm`, `suspend-firm` and `halt` write none, and the operator's directory is usually lost with the first site |
| Every unplanned promotion starts halted | Not built. It keeps a halt, but `resume` knows no more about a revocation than the promotion did |
| An option that waits for a standby | Not built. The default would stay unsafe |
| Wait while a standby's link is open | Not built. A site often loses its link first. The link then times out, and the command succeeds just before the site fails |
| Wait while the replicas expect a standby | Chosen |

A standby reports its durable index every 0.1 s once it has caught up, and says when it stops. A replica expects it for 15 minutes after any other report, which is the target for a failover.
The command needs two replicas that have its index from a standby, or expect none. It was a wrong guess that such a wait lets a lost standby block revocations: the entry commits first, and only the exit status waits.

A replica keeps the highest index of all standbys. With the lowest, any subscriber could fail every such command. With the highest, a lying subscriber can remove the protection.

It expects each standby separately, by its link, and takes a new link of the same subscriber for the return of one that has none. A single timeout for all [had two faults](bugs/bug-standbys-share-one-timeout.md).

Commands that grant something do not wait. If they are void, the holder is refused and asks again.

**Cost.** One message and one field on the wire, and nothing on the commit path. These commands take the lag and up to 0.1 s longer. They exit with 1 after their timeout, although they are in effect, if the lag exceeds that
timeout, and for 15 minutes after a standby has crashed and not been restarted.
