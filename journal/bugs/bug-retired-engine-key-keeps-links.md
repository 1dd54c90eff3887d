# A retired engine key kept its links

**Found by.** A lead from an independent test, by a model. The test below reproduced it.

**Symptom.** Its holder could still read snapshots, and the peers did not dial its replacement.

**Cause.** Keys were checked in handshakes and votes, but not on open links.

**Fix.** An engine checks its peers' links every 100 ms. `OutputReader` and the engine's log feed already drop
such a link with its votes.

**Tests.** `LyingPeerTest.LinksOfAReplacedKeyAreClosed`.
