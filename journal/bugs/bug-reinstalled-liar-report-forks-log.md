# A reinstalled liar's report forked a correct replica

**Finder.** An independent test of the fixes, by a model.

**Symptom.** As in [the case of a replaced liar](bug-replaced-liar-report-forks-log.md), but the first liar was wiped
and restarted with its key.

**Cause.** Its commit claims ended only with its key.

**Fix.** They also end at each start of a view, which its return needs.

**Test.** `ReplacedPeer.ItsReportConfirmsNoFetchedBatch`.
