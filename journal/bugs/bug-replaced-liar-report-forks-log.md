# A replaced liar's report forked a correct replica

**Finder.** An independent test of the core, and one of the first fix, by models.

**Symptom.** A liar reported a forged position as committed, and was replaced. A second liar later served its batches,
and a correct replica committed 199 orders that no firm had sent.

**Cause.** Commit reports and fetched batches outlasted their sender's key, and counted as one of two witnesses.

**Fix.** When a command leaves a peer without a valid link, the replica discards each commit claim that only one peer
has made. It ignores that peer's messages until a link with a valid key arrives. The first fix cleared the claims at
each start of a view, but the retired key could repeat its report afterwards.

**Test.** `tests/simulation/scenarios/replaced_peer_test.cpp` and `tests/unit/replica/peer_link_monitor_test.cpp`.
