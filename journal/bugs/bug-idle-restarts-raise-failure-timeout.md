# One replica's restarts on an idle log raised the failure timeout to 1 s

**Found by.** An independent test of the core, by a model.

**Symptom.** While nothing committed, one replica was killed and readmitted 14 times. Both correct replicas then had a
failure timeout of 1 s in a full view. When that replica withheld its echoes, an order took over 1 s instead of 54 ms.

**Cause.** `FailureDetector` backed off for every pair view since the last commit, including those that had worked until a
readmission. Only a commit, or 2 s without a new pair, reset that count.

**Fix.** The start of a full view resets it too.

**Test.** `MembershipRules.ReadmissionsOnAnIdleLogDoNotRaiseTheTimeout`.
