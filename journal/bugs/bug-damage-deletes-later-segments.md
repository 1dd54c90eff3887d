# A start or `recover` deleted the segments after a damaged block

- **Found by:** an independent test of suspected bugs, by a model, and one of recovery.
- **Symptom:** One flipped bit after the newest checkpoint removed the last copies of about 20,000 durable orders.
- **Cause:** The first invalid block counted as the end of the log.
- **Fix:** Valid blocks and buffered commits after damage move to `detached-G-N`. `recover` joins the log from all
  replicas' blocks, and names a batch that is damaged everywhere. Such a start copies one segment, and needs the space
  for it.
- **Tests:** `test_recover_joins_logs_with_damage_in_different_segments`,
  `test_recover_names_a_damaged_batch_after_the_newest_checkpoint`.
