# Without memory nodes, the log stayed stopped after a long pause

- **Found by:** An independent test of [an earlier fix](bug-full-view-ends-without-memory-nodes.md), by a model (reproduction `full_view_stays_stopped_after_pause`).
- **Symptom:** With two memory nodes down, a follower paused for 4 s. Nothing committed afterwards.
- **Cause:** Its links had closed, so the leader repeated its cuts. The follower refused their old timestamps, and no view change could replace them.
- **Fix:** A full view accepts an old timestamp while two memory nodes do not answer.
- **Cost:** A lying leader can then delay log time, which still never decreases. It is replaced once a second node answers.
- **Test:** `StoppedLog.FullViewWithoutMemoryNodesOutlastsALinkOutage`.
