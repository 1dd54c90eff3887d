# Flushed orders were dropped when their `Client` was destroyed

- **Found by:** An independent test of the clients, by a model, in 5 of 360 runs.
- **Symptom:** 64 to 123 flushed orders never committed.
- **Cause:** A lane removed a closed link without reading the rest of its ring.
- **Fix:** It keeps a closed link with unread input for up to 50 ms, unless its key is void.
- **Test:** `LaneStageTest.ReadsTheOrdersThatPrecedeTheCloseOfALink`.
