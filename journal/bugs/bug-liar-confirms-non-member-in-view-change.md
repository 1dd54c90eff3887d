# A liar could confirm a non-member's outdated log during a view change

- **Found by:** A review of an [earlier fix](bug-unsynced-commit-ends-quorum-read.md), by a model; then reproduced in the simulator.
- **Symptom:** After a power loss erased the correct member's last commit, the non-member counted as current without that batch.
- **Cause:** The peers' bound needed only one working peer, which could be the liar, and the non-member's bound omitted the view's start.
- **Fix:** Both peers must work in the replica's own view. The non-member's bound also includes a position of that view from the memory nodes,
  and a member's includes its prepared position, which a client may have accepted.
- **Cost:** A non-member needs two memory nodes once in each view. A member is not current during a view change.
- **Test:** `CommitBounds.LiarDoesNotConfirmTheLogOfANonMemberDuringAViewChange` and `PeerBoundIncludesTheStartOfTheView`, with the mutations
  `one_working_peer_confirms_the_log` and `peer_bound_omits_the_start`.
