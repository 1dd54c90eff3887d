# A lying leader combined separate silences with an early block

- **Found by:** An independent test of an [earlier fix](bug-liar-combines-silences.md), by a model.
- **Symptom:** A session that was cut off from each follower in turn, 10 s apart, got a disconnect entry. Its lane was idle meanwhile.
- **Cause:** The liar sent each follower the block during that follower's silence, and the cut later. Only building a block checked withdrawals.
- **Fix:** Once per failure timeout, a follower checks its uncommitted blocks. It suspects the leader if one has a withdrawn or expired disconnect and has waited
  as long as a signed order may. A block that waits for a missing entry, or behind such a block, also loses its early arrival time. That variant has no test.
- **Cost:** Silences within five failure timeouts plus two idle ping intervals and a view change still count as simultaneous. A stall restarts that time.
- **Test:** `Administration.LeaderThatSendsABlockEarlyCombinesNoSilences`, and the mutation `uncut_disconnect_has_no_timeout`.
