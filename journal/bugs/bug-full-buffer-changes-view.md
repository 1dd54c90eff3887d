# A busy firm and one slow sync changed the view

**Found by.** CI, in `test_faulty_firm_causes_no_view_change[shm-full-window]`.

**Symptom.** With a failure timeout of 1 s, a firm that kept its window full got a correct replica replaced twice in 0.3 s.
The test failed in 10 of 78 runs beside other work on the same disk.

**Cause.** The firm filled its lane's region of the write-ahead buffer while one sync was under way. A member with a full
buffer was replaced without any delay, whatever the failure timeout.

**Fix.** Such a member is replaced after a quarter of the failure timeout without a commit. A stalled disk therefore
stops commits for about 3 ms with the defaults. The unchanged cluster test then passed 102 of 102 runs.

**Test.** `MembershipRules.BufferThatIsFullForAFractionOfTheTimeoutIsBackPressure`.
