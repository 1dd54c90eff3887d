# A lane's sleep counted as overload

**Found by.** An independent test of the core, by a model, which saw one failover of 204 ms under a light load in bursts.

**Symptom.** In the simulator, 64 orders every 0.4 ms made the replicas report overload, although their lanes slept for most of the time. That
raises the failure timeout and stops the delay scores. A liar can cause such bursts of commits.

**Cause.** `LoadMeter` measures a pass up to the start of the next, which included the sleep between them.

**Fix.** A busy pass requests the next one after 8 us, the interval at which a spinning lane already measures.

**Test.** `Overload.BurstsAtALowRateAreNoOverload`.
