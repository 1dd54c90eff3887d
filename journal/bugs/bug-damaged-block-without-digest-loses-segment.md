# One damaged block of 0.3.0 made a wiped engine skip its segment

**Found by.** An independent test of the fixes, by a model.

**Symptom.** The engine stored none of the intact blocks, and reported `running`.

**Cause.** A regression of [the confirmation by digest](bug-damaged-peer-confirms-forged-block.md): a block that was damaged before its first
scrub has no digest.

**Fix.** If no signed copy exists, a last pass stores the segment without that block. The engine is `lagging` until it is repaired.

**Left open in 0.3.** The block itself has one copy, which [proves nothing](../inherent-limits.md#one-engines-files-prove-nothing). A stream that reaches it
ends, so the original reproduction still fails. An operator who trusts the intact `.output` file can copy it.

**Tests.** `OutputRepairTest.ADamagedBlockWithoutADigestLosesNoOtherBlock`, whose check of that block was expected to fail.

**Since 0.4.** A block that another engine holds is repaired: `ImportTest.ADamagedBlockAtOneOfTwoHoldersLosesNoOtherBlock`. [A single copy](bug-only-copy-of-output-is-not-fetched.md) is the case that remains.
