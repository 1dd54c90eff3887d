# Liveness reports filled a slow link

**Found by.** The saturation campaign, which omitted the case.

**Symptom.** With 100 separate clients and replicas on links of 4 Mbit/s, the sessions did not open, and views kept changing.

**Cause.** A replica sent each link a report every 20 ms, in a packet of its own: 0.07 Mbit/s per client, and 7 Mbit/s for all.

**Fix.** A lane with over 16 network links spaces unchanged reports by its failure timeout, from 20 to 200 ms. A queue raises that timeout, and the replica notices no outage sooner anyway.
Each report announces the interval.

**A first fix was wrong.** It spaced all live reports by 200 ms without announcing that. A client takes 40 ms of silence from two replicas as confirmation of the third one's outage
reports, so one cut-off or lying replica could have made an idle client refuse orders. It also kept outage reports 20 ms apart, and those filled the link during each view change.

**What remains.** With 100 orders/s, sessions open and orders commit, but six runs of 5 s had one to three view changes each, and one refused four orders. At 6 Mbit/s two of five
runs had view changes. The link then carries the replicas' pings, signed resends, and a probe and its reply for each report. With 50,000 orders/s nearly all are refused.

**Cost.** A new field in `Liveness`. While the interval is raised, a client learns of the durable index, and of two hung replicas, up to 180 ms later.

**Tests.** `test_separate_clients_commit_on_links_too_slow_for_frequent_reports` in `make campaign`, `SpacesUnchangedReportsOfManyNetworkLinksByTheFailureTimeout` and
`OutageReportsOfOneReplicaCauseNoRefusalWithinAnAnnouncedInterval`. `replicas_4-client_per_firm` is the expected failure.
