# Quorum readers omitted an acknowledged order whose commit was not synced

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** With `durability = "disk"`, `tail --quorum` and `export` ended before the order and succeeded, and a standby reported no lag.
  It took slow disks, or a crash of all nodes just after the acknowledgment.
- **Cause:** Three unconfirmed reports sufficed. But only a replica's votes cover each acknowledged order; its readable log follows after a sync.
- **Fix:** An unconfirmed report or answer counts only once it covers the replica's votes as of the opening of the link, and a recovering
  replica's only if all three are recovering. The standby, whose links last, uses only confirmed reports. A member's bound from its peers
  includes the view's start; that case was found by reading and has no test.
- **Cost:** Without a working view, readers and queries time out if a vote is uncommitted, and a standby's lag grows.
- **Test:** `test_quorum_tail_does_not_end_before_an_uncommitted_vote` and `IncompleteReportTest`.
