# An engine without its next entry shows as `unreachable`

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** After a failover from a trimmed copy, the engines ran and waited for index 1. `status` showed them as `unreachable`, for which the manual advised a restart.

**Cause.** An engine reports on its subscription's link. It closes that link when the replica refuses the index, and the replica then discards the report.

**Fix.** The engine repeats its subscription every 200 ms. For 2 s after it refuses one, the replica shows an engine without a current report as `lagging`,
at the index before the refused one. Cost: such an engine stays `lagging` for up to 2 s after it stops, and its `peer_count` is 0.
An engine that waits for its last legacy index keeps its subscription, and was already `lagging`.

**Tests.** `test_engine_without_its_next_entry_is_shown_as_lagging`.
