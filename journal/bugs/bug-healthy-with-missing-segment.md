# A replica was healthy without one of its segments

**Found by.** An independent test of the tools, by a model (reproduction `tools_healthy_with_missing_segment`).

**Symptom.** `wait-healthy` passed, and the repair began only when the scrubber reached the gap, which can take hours.

**Cause.** The start found the broken link, and discarded that result.

**Fix.** It marks the segment as damaged.

**Tests.** `Retention.StartReportsAMissingSegmentBeforeTheScrubberRuns`.
