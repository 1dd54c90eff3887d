# Unread rings blocked all handshakes

**Found by.** An independent test of links, by a model.

**Symptom.** A firm that left the frame with its ring unread, more often than the nodes' descriptor limit,
stopped every shared-memory handshake of their user.

**Cause.** An unread descriptor counts against the sending user even after the sender has closed its socket,
and the failed handshake had released its quota.

**Fix.** The socket and the reservation now last until the peer has read the frame or closed its end. A
handshake fails if the peer answers a frame that it has not read. Memory nodes have the quota of 64 links too.
A dialing process bounds such sockets per acceptor and key; it cannot account for those of processes that have
exited.

**Tests.** `UnreadRingTest.CountsAgainstTheDialersQuota` and
`UnreadDialerRingTest.DialerLeavesABoundedNumberAtOneAcceptor`.

**Open.** The rings of successive processes add up (`BoundCoversSuccessiveProcesses`, expected to fail). A sender cannot
recall a descriptor, so the acceptor would have to create both rings, and released clients could not link to it.
