# A lying leader combines separate silences with an early block (open)

- **Found by:** An independent test of an [earlier fix](bug-liar-combines-silences.md), by a model.
- **Symptom:** A session that was cut off from each follower in turn, 10 s apart, got a disconnect entry. Its lane was idle meanwhile.
- **Cause:** The liar sends each follower the block during that follower's silence, and the cut later. Only building a block checks withdrawals.
- **Fix:** Not attempted, for lack of time. A follower could suspect a leader that leaves a block with a withdrawn disconnect out of its cuts.
- **Test:** `Administration.LeaderThatSendsABlockEarlyCombinesNoSilences`, expected to fail.
