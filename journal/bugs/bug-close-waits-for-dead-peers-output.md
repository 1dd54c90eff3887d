# A close waited for the output of a dead engine

**Found by.** An independent test of the archive fixes, by a model (reproduction `close_waits_for_dead_peers_output`). The
wait for obtainable output had introduced it.

**Symptom.** A returning engine lacked output that its only running peer had trimmed. Its replica archived nothing more, and
`close-day` timed out.

**Cause.** Output counted as unobtainable only once both peers had answered.

**Fix.** For the archive, it also does once every attempt has failed for 10 s. Cost: a peer that returns later no longer fills
that gap, which the replica reports.

**Tests.** `test_dead_peer_does_not_keep_a_returning_engine_from_archiving`.
