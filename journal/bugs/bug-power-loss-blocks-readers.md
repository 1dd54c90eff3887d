# No replica served its log after a power loss on all nodes

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** `tail` and `export` timed out until `recover`. 0.3.0 answered them.
- **Cause:** Since an [earlier fix](bug-outdated-registry-judges-keys.md), a recovering replica admitted subscribers only after it had caught up,
  which takes a working view.
- **Fix:** It also admits them once both peers have reported a log that is no longer than its own, so no replica has a key change that it lacks.
- **Open:** A replica with a shorter log still refuses, because it may lack a rotation. So quorum readers time out unless all three logs are
  equal, which is unusual under load. `tail --replica` reads a longest log.
- **Rules that were examined for that case, and not implemented:**
  - Two reports of recovering replicas suffice. This ends early: a correct replica hears both peers and is cut off, the other two commit more,
    and the liar among them repeats the old report. A `LogProgress` shows neither its age nor whether its sender is recovering.
  - The shorter replica sends its index and no entries. That cannot end early, but admits a key that may be rotated, which the earlier fix forbids.
  - The shorter replica fetches the batches that both peers report, and then admits readers. That is safe, because one of the two is correct, but it adds a source of evidence to the catch-up for a read that `recover` enables anyway.
  - With three different lengths, no rule can work. Only one replica has the last entries, so the reader can neither accept them nor end before them.
- **Test:** `test_log_is_readable_after_a_power_loss_on_all_nodes`. `test_two_longest_logs_are_a_quorum_after_a_power_loss` is expected to fail.
