# Unread rings blocked all handshakes

**Found by.** An independent test of links, by a model.

**Symptom.** A firm that left the frame with its ring unread, more often than the nodes' descriptor limit,
stopped every shared-memory handshake of their user.

**Cause.** An unread descriptor counts against the sending user even after the sender has closed its socket,
and the failed handshake had released its quota.

**Fix.** The socket and the reservation now last until the peer has read the frame or closed its end. A
handshake fails if the peer answers a frame that it has not read. Memory nodes have the quota of 64 links too.

**Dialers.** A bound per dialing process was not enough: a lying node could add up the rings of a user's successive processes, and a sender
cannot recall a descriptor. So the acceptor now creates both rings in one `memfd`, which had to wait for a new wire version. A
node then accepts no descriptor from a firm at all.

**Tests.** `UnreadRingTest.CountsAgainstTheDialersQuota` and `UnreadRingTest.DialerSendsNoDescriptor`.
