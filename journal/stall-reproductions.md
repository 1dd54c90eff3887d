# Attempts to reproduce earlier stalls

One attempt each, on eight cores of a shared virtual machine, with default settings. Unless stated, `record_load` offers 200,000 orders/s from 100 firms over
shared memory. That is far below the rates of the original runs, so a stall that did not show is not ruled out.

| Earlier observation | Attempt | Result |
|---|---|---|
| A paused replica needed up to 2 s to return | Pauses of a follower for 30, 60, 100 and 200 ms | A full view after 20 to 70 ms |
| `sign-everything` as a follower raised the p50, and delayed the last orders by 1.8 s | 4 s of it | p50 42 us with and without; longest wait 4.8 ms |
| The signed pair path refused orders | Replica 0 killed, then 4 s | None of 866,190 refused; longest wait 5.3 ms |
| Orders waited 300 ms after a 60 ms pause of a pair's leader | Ten such pauses | Longest wait 67 ms |
| A run after an overload had a p50 of up to 150 ms | 2 s, after 1.5 s at the generator's limit of about 1M orders/s | p50 36 us. The first run did not overload the replicas |
| A cluster with waiting clients took 10 to 16 s to a full view | Three starts on loopback, with 600 separate clients | 1.2 to 2.0 s |
| A cluster over soft-RoCE beside busy loops formed no view | Not attempted: the host has no RDMA device, and there was no time for the emulated guest | |
| 2,000 network clients with full windows and a third of a core per replica caused view changes and refusals | The same, with the three replicas on one core | **Shows, and is open.** About 4,000 commits in 10 s, then view changes that did not finish within 1 s, and refusals. The fixes for saturated links do not change that |

`saturation_campaign.py` has the last case, and is expected to fail. `make campaign` runs it.

## The campaign at 1.5M orders/s beside other work

Other work took between four and all of the 32 cores. Every failure was one of availability, and the safety checks passed.

| Failure | Cases | Observation |
|---|---|---|
| The busiest firms wait for over 1 s | The whole log and a wiped memory node, both on disk; `censor-firm`, `false-cuts`, `bad-catch-up-data` | In all but the last, the median before the fault was already 11 to 54 ms, against 12 us with 28 idle cores. A window of 256 orders then cannot carry 215,000 orders/s |
| The same, for up to 5.7 s | `ignore-unsigned-orders`, twice | [Cause and fix](bugs/bug-signed-resends-hide-a-liar.md). In the run that was examined, the liar was readmitted and then stayed for 1.3 s, while orders took up to 80 ms. Overload and a replica's own pauses both delay its replacement; which applied is unknown |
| Orders are refused for up to 90 ms after the end of an outage | `kill_two_replicas` and `kill_all_nodes` with memory durability, in three of four runs | Some of a process's 100 clients were still reconnecting, and [the check was wrong](bugs/bug-campaign-ends-outage-early.md) |

With a median of about 0.2 ms before the fault, `ignore-unsigned-orders` (longest wait 554 ms), the whole log on disk (808 ms) and
`kill_all_nodes` then passed once each.

In `default_settings_campaign.py`, five of 30 cases changed the view in each of three runs at load averages of 18 to 83, nearly always with
"most firms' orders wait for it". In a fourth run, at about 25, those five passed and another failed in the same way. On an idle host, one case failed, because of [a bug](bugs/bug-only-firm-of-lane-changes-view.md).
