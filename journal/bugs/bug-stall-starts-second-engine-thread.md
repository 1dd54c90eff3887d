# A stall made each engine spin on a second core

**Found by.** A model's benchmark of `slotlog bench --transport network --interface gateway` beside `steal_cycles --share 0.05`.

**Symptom.** The rate fell to 1.3M of 1.5M orders/s, and the p99 was 0.2 to 2.2 s.

**Cause.** One step over 100 us ended the applying thread's lease of the output, and the backlog after a stall has only such steps. The three output
threads then took the idle cores that the other stalled threads needed.

**Fix.** The lease ends after 100 ms without a light step. [The measurements](../answer-tail.md#each-change-by-itself).

**Test.** `OutputLeasePolicyTest.LeaseOutlastsAStallAndEndsAtTheTimeout`.
