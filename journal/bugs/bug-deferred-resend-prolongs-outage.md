# A deferred resend prolonged an outage of over a second

- **Found by:** an independent test of the fixes, by a model.
- **Symptom:** After a client's links were cut for 1.3 s, an order waited over 450 ms more in 44 of 96 outages, against
  19 of 96 before [resends were deferred](bug-saturated-client-link.md).
- **Cause:** A link probed its stalled stream for only 1 s. Each resend had restarted that watch.
- **Fix:** The watch lasts 3 s, like the connection. That gave 13 of 48, beside 10 of 48 for the code without deferral
  and 18 of 48 without this fix. All runs were on a busy host, where a late probe reply can end the watch.
- **Test:** `DatagramPathTest.DatagramsReplaceAStreamAfterALongOutageWithoutNewOutput`.
- **Since then:** with the present datagram path, no order waited over 170 ms after any of 24 such cuts, with shared or separate links.
  `test_orders_commit_soon_after_a_cut_of_the_clients_links` keeps the bound.
