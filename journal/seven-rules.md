# Seven rules, and a failure timeout of 3 ms

`docs/internals/liveness.md` has the result. This continues [liveness-policy.md](liveness-policy.md).

## Problem

A leader that hung stopped commits for 11 ms, and at the peak for 90 ms, because overload added 80 ms to the timeout. The target is 10 ms at any load, on a host that
does not withhold cycles. The policy had about 50 conditions, and the design asked for seven rules.

All runs below are on 24 of 32 vCPUs of a shared virtual machine, over shared memory, with logs on its virtual disk or tmpfs. Other work kept the load average at 60 to 400, and steal time
was about 6% of the machine's. They are a few runs each, and show causes rather than figures.

## Where the time goes

The gap after a hang is the timeout plus about 0.8 ms for the view change, so the timeout is all there is to gain. Its limit is the longest pause of a correct member. A build that logged each pause of a
lane or ordering thread counted these, on all three replicas together:

| Load of 64 B orders | Over 0.7 ms | Over 1.5 ms | Over 3 ms | Over 6 ms |
|---|---|---|---|---|
| 1.5M/s for 3 s | 55 | 13 | 1 | 0 |
| 12M/s offered for 1 s, 5.5M/s committed | 266 | 193 | 108 | 8 |

In the first run, commits stopped for up to 2.3 ms without a fault. The second host withholds cycles by the policy's measure, and its timeout was 25 to 34 ms. Whether the scheduler or the lanes' own
passes caused those pauses was not determined.

## The floor

| Option | Why not, or why |
|---|---|
| A fixed 3 ms | Below the pauses in the table |
| 3 ms plus the pauses of the last 0.5 s or 1.4 s | The longest pause of a short window says little about the next one. Not run |
| Three times the longest pause, decaying over 10 s, up to the earlier 10 ms | One pause of 3.3 ms restores the earlier gap: 10.2 and 11.3 ms |
| The same up to 8 ms | Chosen. Gaps of 6.3 and 6.8 ms, alternating with 11.1 and 11.3 ms before (`measure_cluster.py leader-pause --duration 1.5`) |

A new replica assumes a pause of 2 ms, and an idle log forgets none, because the first burst after it is when pauses are likeliest.
With 5,000 orders/s on six cores, neither build changed a view in two runs of 3 s.

The shorter timeout broke these, each found by a scenario:

| Symptom | Change |
|---|---|
| A score replaced a leader whose links were saturated | While the lane commits, the limit is up to 5 ms higher, which is about its earlier value |
| Two firms were told to sign before a score could replace their liar | The firms' scores use that higher limit too |
| A liar's pair lasted the 2 ms of probation without a commit, and the full view restarted every timer: a gap of 15 ms | With new orders waiting, a pair must commit before a readmission |
| A leader that delayed a lane's only firm by more than the threshold stayed for 2.6 s, because the order was not yet voted when its sample ended | Slow blocks count against the voters |

Saturated links still change the view with some seeds: `SaturationKeepsTheView` passes 13 of 24 runs with seeds 1 to 12, and passed 19 with the earlier timeout.

A third of 3.5 ms is about one view change, so a new pair has at least the retry timeout.

In the simulator with the floor at 3 ms, no behavior of the leader stops commits for over 10 ms, or 11 ms with signed pairs. Of three other seeds, one had 13 ms with `skip-blocks`. On the machine, `wrong-view-votes` took 12.6 ms against 17.8 ms, in one run each with the limit of 10 ms.

## Overload

A timeout counts only while a peer answers promptly, which removed the 80 ms. Two exceptions remained that a liar could use:

- A saturated lane kept no scores, and counts as saturated for up to 94 ms after its last commit. Now each commit clears the scores, and a lane that has stopped samples its pending orders.
  Keeping the last 32 samples instead failed: they ended during the retraction, when no member could be named, and clients with full windows send no more.
- Every wait was four times as long in overload. Now it is only while a third of the lane's sessions wait, so a liar that targets a few firms gains nothing from overload.

The last change and the counting of slow blocks got [their mutations](restored-tests.md) later.

## What was not deleted

The seven rules are the structure of the policy, but not all of its conditions. Each further condition has a mutation that fails a scenario, so none could go without weakening a bound.

| Attempt | Result |
|---|---|
| Delete the early replacement of a member with a full buffer, since the timeout is now short | The gap exceeded its bound of 5 ms. Kept |
| One `Backoff` for direct firms, pair renewals and queries of the memory nodes | Done. A direct firm's longest suspension is 10 s, not 160 s, and the lane has one suspension instead of two |
| One score per firm instead of samples and scans | On paper only. Scans miss short delays of a quiet firm, and samples miss the one order that blocks a session |
| One token bucket for the debt and for replacements | On paper only. A liar that gets a correct replica excluded would empty it, and could then stay slow |

## The timeout in overload

With 15M orders/s offered on 28 shared cores, a hung leader still stopped commits for 21, 45 and 11 ms, because the replicas' own paused time had raised their timeouts to up to 52 ms.
A build that read the thread's CPU time and context switches at each pause attributed them, over 1.5 s and all three replicas:

| Pause | The thread's own pass | Preempted or asleep | Steal time |
|---|---|---|---|
| Under 1.5 ms | 573 ms | 334 ms | 84 ms |
| Longer | 22 ms | 425 ms | 271 ms |

So overload itself produced a third of the paused time. In overload, a pause below half of the highest floor now adds nothing to it; the floor already covers such a pause. Reading the CPU time
in each pass would be exact, but costs a system call. The round trips also no longer add to a floor that pauses have raised to 8 ms. The longer pauses are withheld cycles, and still raise the timeout.

Afterwards the gap was 8.9 and 9.7 ms in two such runs, and 7.0 ms at 1.5M/s.
