# Three working replicas left their view while two memory nodes were down

- **Found by:** An independent test of the core, by a model (reproduction `full_view_ends_without_memory_node_quorum`).
- **Symptom:** After `hand-over` or one pause, all orders were refused until a memory node returned.
- **Cause:** Only the replacement of a slow member checked the memory nodes, and that check lags by up to 6.5 s.
- **Fix:** A member ends a working full view only after [two nodes have just answered](../stopped-log.md).
- **Cost:** One round trip to the memory nodes in each failover from a full view.
- **Test:** `StoppedLog.FullViewWithoutMemoryNodesOutlastsAPause`, `StoppedLog.HandoverWithoutMemoryNodesKeepsTheView` and `test_full_view_without_two_memory_nodes_commits_after_a_pause`.
