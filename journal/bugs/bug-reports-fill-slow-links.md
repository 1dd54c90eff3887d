# Liveness reports filled a slow link

**Found by.** The saturation campaign, which omitted the case.

**Symptom.** With 100 separate clients and replicas on links of 4 Mbit/s, the sessions did not open, and views kept changing.

**Cause.** A replica sent each link a report every 20 ms, in a packet of its own: 0.07 Mbit/s per client, and 7 Mbit/s for all.

**Fix.** On a network link, a report without news travels with the next response, or alone after 200 ms. An outage, a new leader and the sync of the link's
last order are still reported in the next round of 20 ms. The client's grace period used to run from the last live report, which may now be older than that period.
It therefore lasts until at least 60 ms after the closed link or the first outage report.

**Cost.** An idle client that hears nothing refuses orders after 0.8 to 1 s of silence instead of 0.98 to 1 s. It learns of other firms' synced orders up to 200 ms later.

**Tests.** `test_saturated_links_cause_only_back_pressure[replicas_4-client_per_firm]` in `make campaign`, `ConnectionTableTest`, and `GracePeriodOutlastsEvidenceThatFollowsASilence`.
