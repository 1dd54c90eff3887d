# A liar's ring sizes exhausted a client

**Found by.** An independent test of links, by a model.

**Symptom.** A replica that named 64 MiB rings made a client pre-fault 128 MiB per link, which also delayed
its handshakes with the correct replicas.

**Cause.** The dialer accepted any size up to `kMaxRingBytes`.

**Fix.** Every `Connector` evaluates the acceptor's size function for its own request, and refuses a larger
ring before it allocates one. A release that enlarges a ring must raise the handshake version.

**Tests.** `HandshakeTest.DialerRejectsARingAboveTheSizeForItsRole`.
