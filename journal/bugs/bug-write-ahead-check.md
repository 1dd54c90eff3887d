# The simulator's write-ahead check refused a correct vote, and skipped others

**Found by.** The simulator, with seed 466112 of commit `2625519`, and a review by a model.

**Symptom.** A vote left after the sync that had stored both its batch and a higher view's conflicting commits, but not that view's seal.

**Cause.** The check excused a discarded batch only under a higher stored seal. That vote equals one that was delayed on its link, so
the replica is correct. In turn, a vote that may have been retracted or overtaken needed no membership or stored batch.

**Fix.** Every vote, repeats included, needs membership and a batch that its sender once stored durably. A first vote's batch may be gone only after a
retraction in a full view, a higher seal, or a conflicting synced commit. A `Prepared` below the stored one of its view must be its ancestor.

**Tests.** That seed passes on `2625519` with only this check replaced. It does not replay on later commits, so
`DiskDurability.VoteMayLeaveWithTheSyncOfAConflictingCommit` scripts its case. That scenario fails without the exception for a conflicting commit.
