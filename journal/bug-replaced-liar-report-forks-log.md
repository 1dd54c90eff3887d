# A replaced liar's report forked a correct replica

**Finder.** An independent test of the core, by a model.

**Symptom.** A liar reported a forged position as committed, and was replaced. A second liar later served its batches,
and a correct replica committed 199 orders that no firm had sent.

**Cause.** Commit reports and fetched batches outlasted their sender's key, and counted as one of two witnesses.

**Fix.** Each start of a view discards each commit claim that only one peer has made. A replacement ends with such a
start. The closing of a link is no safe trigger, because a link can be replaced without closing, and its last messages
are read afterwards.

**Test.** `tests/simulation/scenarios/replaced_peer_test.cpp`.
