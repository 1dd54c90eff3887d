# A commit could read a cut that it had just forgotten

**Finder.** An independent test of the core, by a model, from reading. It was reproduced only in a unit test.

**Symptom.** With a tick in the oldest cut, and a later cut on a discarded branch, `Ledger::commit_batch` read an empty queue.

**Cause.** It suspended the lanes, which forgets their cuts, and then committed the oldest cut.

**Fix.** Only the commit of a batch that is not a cut suspends the lanes.

**Test.** `LedgerTest.TickCommitsInItsLaneAfterALaterCutIsDiscarded`.
