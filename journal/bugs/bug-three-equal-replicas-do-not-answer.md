# Queries timed out although three replicas had the same log

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** `show-firm` and `firms` timed out in a view change without two memory nodes, and after a power loss on all nodes.
- **Cause:** Without a working view no replica can show that it is current, and such a replica ignored the query.
- **Fix:** It answers with a flag in the request id, if the operator's id asks for that. The operator accepts three equal answers,
  as readers do: a correct replica that has committed the command is among them. With a buffer on a disk, a power loss can erase that
  commit but not the vote, so a replica with an [uncommitted vote](bug-unsynced-commit-ends-quorum-read.md) stays silent.
- **Test:** `test_three_equal_answers_need_no_view` and `CommitBounds.InheritedVoteCoversAnUnstoredCommit`.
