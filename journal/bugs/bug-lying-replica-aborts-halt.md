# One lying replica prevented every `halt`

- **Found by:** an independent test with lying nodes, by a model (reproduction `lying_replica_aborts_halt`).
- **Symptom:** If a status had a string as `committed_index`, `halt` exited with 1 and left trading in `halting`.
- **Cause:** The wait for the drain read the field with a call that throws for another type.
- **Fix:** It uses `get_number()`. No other command reads a node's field without checking its type.
- **Test:** `TradingDayTest.MalformedCommittedIndexDoesNotFailAHalt`.
