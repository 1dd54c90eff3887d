# The simulator measured latency across a fault that was still in flight

- **Found by:** the simulator, with seed 195645 at `cb6ef70`.
- **Symptom:** An order took 172 ms against a bound of 136 ms.
- **Cause:** The check requires that each client has committed since the last fault. Duplicates of a predecessor's
  `Detach` reached two replicas up to 22 ms after the fault phase, and after that client's commits. A session attaches
  again only at its third resend, because an earlier `Attach` could take the slot from a successor. Real links neither
  duplicate nor reorder.
- **Fix:** The check's premise was wrong for this run. The round before the measured one is repeated until it starts
  after the last such `Detach`. Other runs and the bound are unchanged.
- **Test:** That seed passes at that commit with this change.
