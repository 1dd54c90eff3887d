# One direct firm stalled all firms for a failure timeout

- **Found by:** An independent test of the core, by a model (reproduction `direct_firm_stalls_all_firms`).
- **Symptom:** A firm sent each order to one follower slightly late. All firms waited, and that follower was replaced.
- **Cause:** The wait for an order restarted with each block, so none reached the delay threshold.
- **Fix:** A block's timeout counts all waits at empty links since it arrived.
- **Test:** `DirectFirms.WaitsOfConsecutiveBlocksAddUpToOneRetraction`.
