# A quorum subscriber delivered forged entries

**Finder.** An independent test of suspected faults, by a model. A later test of the clients found further effects.

**Symptom.** `tail --quorum` printed 294 orders that a replaced liar and a later one had both sent. It also hung after
a recovery with one replica down, and a gateway stayed with the engine of a replaced host.

**Cause.** A source with unmatched entries was not polled, so its closed link went unnoticed and the entries stayed
votes. No reader checked the key of an open link.

**Fix.** `LogSource::discard_if_disconnected` drops a source's entries and its committed index when its link closes or
its key is replaced. Subscribers and the standby use it. An `OutputReader` drops such a link and its copies too.

**Test.** `SuccessiveLiarsTest`, `test_output_of_a_replaced_engine_does_not_vote`.
