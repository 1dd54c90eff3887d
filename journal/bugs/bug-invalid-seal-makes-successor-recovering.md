# A liar's invalid seal made its intact successor recovering

- **Found by:** an independent test of the fixes, by a model.
- **Symptom:** A memory node was down while a liar was reinstalled. The successor's next start was recovering, so one
  more stopped replica caused refusals.
- **Cause:** The [check of the register's seal](bug-erased-epoch-hides-replacement.md) did not verify it.
- **Fix:** Only a valid seal counts.
- **Test:** `OverlappingStarts.InvalidSealOfALyingPredecessorIsNoDamage`.
