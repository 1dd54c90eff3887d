# A second `set-rate-limit` removed the exemption of the orders in flight

**Found by.** An independent test of the [first fix](bug-rate-limit-stalls-busy-firm.md), by a model.

**Symptom.** With 200 orders outstanding in a halt, and limits of 10 and then 20, the next order after the resume waited 8.4 s.

**Cause.** The second command exempted only one second of the first limit, and discarded the first exemption.

**Fix.** A session's exemption keeps the later of the two ends.

**Tests.** `RateLimit.SecondLimitKeepsTheExemptWindow`.
