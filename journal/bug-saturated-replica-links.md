# Saturated links of the replicas stopped all commits

**Found by.** A model that reproduced the view changes near the link limit, with `tc tbf` at 100 Mbit/s and a queue of 100 ms on each replica's host.

**Symptom.** 100 separate clients offered 50,000 orders/s. 307 orders committed, and then none for 16 s, because no view change finished.

**Cause.** Cuts, blocks, echoes and forwarded resends were repeated every 0.5 to 3 ms, whether or not the previous copy had left. The [probes of the firms' links](bug-saturated-client-link.md) added to them.

**Fix.** Those repeats skip a peer whose link has unsent output. A liar that stalls its link thus loses only its own repeats, and no timeout changes.
The same load then committed 21,250 orders in 8 s, with a longest wait of 0.16 s, no refusal and no view change (one run, of `7f06a6d`, which also limited the clients' output).

**Open.** In the simulator, views still change at about 11 Mbit/s. The queue grows faster than the smoothed round trip, and its delay counts against a member.
Counting a backlog as overload was not tried: a follower's lanes send mostly to the leader, which controls that link's backlog. Pings and the messages of a view change are still repeated
at a fixed rate, and in the simulator they alone fill a link of 2 Mbit/s.

**Tests.** `SaturatedNetwork.RepeatsDoNotStopCommits`. `SaturationKeepsTheView` and `VerySlowLinksKeepCommitting` are expected to fail.
