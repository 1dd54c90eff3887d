# A lying replica made `tail` print nothing

- **Found by:** an independent test of the readers' fixes, by a model (reproduction `liar_start_empties_tail`).
  No release had it.
- **Symptom:** A liar raised its start by one for seven attempts, and then reported 10^12. `tail` started there and
  exited with 0.
- **Cause:** The eighth attempt took its highest start, which could be the liar's.
- **Fix:** `StartSelector` takes the lowest of the attempts' highest starts. `tail` also fails if its start is beyond
  the log's end.
- **Test:** `StartSelectorTest.LiarThatEndsWithAHighStartSkipsNothing`.
