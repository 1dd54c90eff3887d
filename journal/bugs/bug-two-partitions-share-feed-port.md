# Two partitions' feeds went to one port

- **Found by:** an independent check of reported faults, by a model (reproduction `two_partitions_share_feed_port`).
- **Symptom:** With `--to` ports 16000 and 16001 on a market, one port received two sessions. The manual's example sent
  a feed to a request port.
- **Cause:** Each partition added its number to every port, and nothing compared the ranges.
- **Fix:** The command refuses overlapping ranges of one address.
- **Test:** `test_publisher_of_a_market_refuses_overlapping_ports`.
