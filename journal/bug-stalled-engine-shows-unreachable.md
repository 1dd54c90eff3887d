# An engine without its next entry shows as `unreachable`

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** After a failover from a trimmed copy, the engines ran and waited for index 1. `status` showed them as `unreachable`, for which the manual advised a restart.

**Cause.** An engine reports on its subscription's link. It closes that link when the replica refuses the index, and the replica then discards the report.

**Open.** Reports need a link that outlives the subscriptions, and a replica that ignores the close of the engine's other links. That was not attempted.
`wait-healthy` fails in either state, and the manual now names this case.

**Tests.** `test_engine_without_its_next_entry_is_shown_as_lagging` is expected to fail.
