# A clean stop deleted retained output

**Found by.** An independent test of the connectors, by a model (reproduction `clean_stop_deletes_retained_output`).

**Symptom.** With a small `--output-retention`, a rolling restart left one of 2,001 messages.

**Cause.** Retention kept only the newest segment, and a clean stop lists a partial one after the snapshot. Each snapshot also
displaced the certified segment until its own was certified, which made the engine `lagging` briefly.

**Fix.** Retention keeps the newest certified segment and all later ones. Cost: the output of an engine whose peers are both down
grows, as its log does.

**Tests.** `EngineStoreTest.AnUncertifiedSegmentDoesNotDisplaceTheNewestCertifiedOne`.
