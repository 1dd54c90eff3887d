# Saturated links of the replicas stopped all commits

**Found by.** A model that reproduced the view changes near the link limit, with `tc tbf` at 100 Mbit/s and a queue of 100 ms on each replica's host.

**Symptom.** 100 separate clients offered 50,000 orders/s. 307 orders committed, and then none for 16 s, because no view change finished.

**Cause.** Cuts, blocks, echoes and forwarded resends were repeated every 0.5 to 3 ms, whether or not the previous copy had left. The [probes of the firms' links](bug-saturated-client-link.md) added to them.

**Fix.** Those repeats skip a peer whose link has unsent output. A liar that stalls its link thus loses only its own repeats, and no timeout changes.
The same load then committed 21,250 orders in 8 s, with a longest wait of 0.16 s, no refusal and no view change (one run, of `7f06a6d`, which also limited the clients' output).

**Second cause.** Pings, register writes and the messages of a view change are repeated at fractions of the retry timeout. That followed a smoothed round trip,
which grows by at most 3/8 per round trip, while those repeats made the queue grow faster.

**Second fix.** A peer's round trip counts as at least a quarter of its latest one. The faster peer still decides, and its next prompt pong ends the effect.
If a peer falls silent right after a late pong while the other is down, that is noticed after eight times the pong's round trip, at most 1 s.

Runs of 8 s on a busy machine, with `tc tbf` on each replica's host:

| Link | Offered load | Second fix | Runs | Committed | Runs with refusals | Rise of the view number |
|---|---|---|---|---|---|---|
| 4 Mbit/s | 200 orders/s | Without | 1 | 195 | 1 | 141 |
| 4 Mbit/s | 200 orders/s | With | 4 | 821 to 1,661 | 3 | 9 to 30 |
| 10 Mbit/s | 50,000 orders/s | Without | 1 | 0 | 1 | 104 |
| 10 Mbit/s | 50,000 orders/s | With | 1 | 1,706 | 1 | 42 |
| 20 Mbit/s | 50,000 orders/s | Without | 3 | 1,328 to 21,519 | 3 | 75 to 76 |
| 20 Mbit/s | 50,000 orders/s | With | 3 | 13,852 to 33,917 | 1 | 9 to 33 |

**Left open at first.** A sudden queue still changes the view, because it makes a member silent before a late pong arrives. At 4 Mbit/s and 50,000 orders/s nothing commits:
clients resend whole windows, each replica forwards them to both peers, and the queues outlast the longest timeout of 1 s.

**Failed attempts.** None of these had a clear effect beside the second fix, in three runs per combination, so none was kept: fewer pings to a peer with a send backlog; no repeated
positions or seals to it; no forwarded resend to it at the start of a view; a forwarding interval that grows with the resend's size.

**Tests.** `SaturatedNetwork.RepeatsDoNotStopCommits` and `LightLoadCommitsOnVerySlowLinks`. `SaturationKeepsTheView` on the signed path, `SaturationOfVerySlowLinksKeepsTheView` and `VerySlowLinksKeepCommitting` were expected to fail, and pass since the [congestion window](../flow-control.md#saturated-links).
