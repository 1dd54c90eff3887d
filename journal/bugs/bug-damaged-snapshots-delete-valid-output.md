# Two damaged snapshots deleted all output

**Found by.** A reading of the code, and then an independent test of clients, by a model.

**Symptom.** The suspected loss reproduced: the engine kept none of its five output files.

**Cause.** A start without a snapshot took all stored output for unconfirmed.

**Fix.** `snapshots/latest-certificate` records how far output is confirmed. Confirmed output above the
restored snapshot waits in `output/pending/` until a replay or a fetched snapshot passes it. Cost: one more
synced file per snapshot.

**Tests.** `DurabilityTest.OutputSurvivesTheDamageOfEverySnapshot`.
