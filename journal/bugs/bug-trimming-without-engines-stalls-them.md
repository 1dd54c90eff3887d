# Engines stalled after two replicas had trimmed without them

**Found by.** A review of the documented limits, by a model.

**Symptom.** The two engines stayed at the newest snapshot, and no firm got output.

**Cause.** An engine reads missing entries from two replicas, and only one had them.

**Fix.** A replica whose log starts above `retain-from-index` backfills, also when that limit appears or falls
while it runs. The chain proves the segments, so one peer suffices.

**Tests.** `test_engines_continue_after_two_replicas_trimmed_without_them`.
