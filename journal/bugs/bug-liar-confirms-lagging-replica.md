# One liar convinced a lagging replica that it was current

- **Found by:** A review of the [earlier fix](bug-outdated-registry-judges-keys.md), by a model.
- **Symptom:** The replica and its engine could finally reject a key that the log had added.
- **Cause:** Either peer's pong confirmed the log. A liar can report the replica's own position while it commits with the third.
- **Fix:** `CommitBounds` needs both peers, or two memory nodes. Both peers alone would let one silent liar block every
  answer. The memory nodes get no additional request, except while a peer claims a later view.
- **Cost:** Without one peer, a final rejection takes up to 0.5 s longer.
- **Test:** `tests/simulation/scenarios/commit_bound_test.cpp`, and the mutation `one_peer_confirms_the_log`.
