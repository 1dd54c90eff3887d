# A login was accepted at a sequence that could not be served

**Found by.** A lead from an independent test, by a model. The test below reproduced it.

**Symptom.** Login Accepted, and then a disconnection or silence in place of reject code `S`.

**Cause.** A stream was open once two engines had answered, even if one lacked the first message or had yet to
read it.

**Fix.** It opens once two engines have sent that message or have not produced it yet.

**Tests.** `OutputStreamTest.OpensOnlyOnceTwoEnginesHaveSentTheFirstMessage`.
