# One liveness policy

`docs/internals/liveness.md` has the result. It replaces the rules for slow members, timeouts and probation in
`view-changes.md`.

## Problem

Several faults lasted as long as their cause, under default settings and in a view that reported `fast`.

| Fault | Before |
|---|---|
| A follower raises its echo delay gradually | p50 902 ms for ever; the client's timeout followed it up |
| A follower sends no echoes | No commit for 1.4 to 3.7 s after each readmission |
| A replica is cut off from the clients | High-numbered firms never committed: the signing budget and the forwarding scan both started at firm 0 |
| 24 firms leave orders that cannot commit | p50 0.2 to 2.5 ms, also after they exited: they had filled one echo quota that all firms shared |
| A pair's leader pauses for 60 ms | Each queued pong raised the timeout, which also paced every repair |
| A liar raises its epoch on one memory node | Its successor waited as long as the lie had lasted |
| No fault | 22 view changes in nine short runs: the timeout was 1.5 ms, and threads stall for up to 4 ms |

The root was the promise that clients never cause a view change. A member that echoes late looks like clients that
write to it late, so no rule could act on it. The protocol now allows view changes at a bounded rate.

## Choices

**Two timeouts.** One value both paced repeats and decided suspicion. Repeats need about a millisecond, and suspicion
must outlast a 10 ms stall. Raising the one value would have slowed every repair sixfold.

**Finding the member for which firms wait.**

| Option | Why not, or why |
|---|---|
| Count the firms that resend (`max_faulty_firms`) | A liar stays below the resend timeout, and the operator must guess a number |
| Scan for sessions without progress | A busy session behind a constant delay always makes progress |
| Fixed windows with a majority vote | A verdict takes two windows at the onset, over the 25 ms target |
| Send each sample to the ordering thread | Work on that thread, and a liar could delay one whole lane as a minority |
| A score per lane, from a random rotation of the firms | Chosen. An order costs one load and compare. The same score finds a total stall after one timeout and a 60% delay after five |

**A few delayed firms.**

| Option | Why not, or why |
|---|---|
| Any firm that keeps waiting replaces the member | One firm with a bad cable would keep a replica out for good |
| The client signs when its latency exceeds a multiple of its lowest | In overload every client is late, and 2,000 of them would resend their windows at each round trip |
| Two replicas tell the client | Chosen. Only a replica sees that other firms do not wait. The resend timeout can then stay adaptive, which overload needs |

**Overload.** The slowest correct replica holds the backlog and looks like a liar. An allowance of 300 ns per pending
order was a guess about the machine. A lane now measures its own long passes, and a saturated replica judges nobody. A
member that really stops ends the saturation, because nothing commits.

**Expiry.** A follower must keep what it echoed, or it refuses a correct leader's block. So the leader forgets echoes
first, and the follower drops the bytes 2 s later. The age is per version: with one age per session, a firm could
keep the leader's entry alive while the follower's expired.

**Epoch raises.** Any bound on the rate of raises binds the successor as it bound the liar. A budget that accumulates
moves the problem to unequal uptimes, and a ceiling from the wall clock moves it to a wrong clock. Memory nodes do not
lie, so a node now asks the others.

**One debt.** With a debt per replica, a liar that got another replica excluded earned a second burst of free
readmissions, and stalled 86 ms of 8 s. On a host with a load average of 115, every pair looked slow. The pairs changed
once per second, each change added debt, and no full view returned in 60 s.

| Option | Why not, or why |
|---|---|
| A replica on probation is no replacement | A liar that gets a correct replica excluded could then stay slow for 10 s |
| A change of pair adds no debt | A liar's stalled pairs would be free |
| One debt, whose probation ends at most 10 s after the last full view | Chosen. The longest stall time over 32 seeds is 46 ms of 8 s. A correct replica can wait for another's failures |

**Lies in view changes.** A sweep of `view-change-lies` found gaps over 25 ms in 13 of 7,300 runs, up to 98 ms. With
the three changes below, the longest in 5,250 runs was 17 ms.

| Cause | Change |
|---|---|
| Each replica asked the next one for a pair, and all three waited for a failure timeout | One that suspects nobody accepts the offer after a retry timeout |
| A correct replica answered an offer with a higher request, although its peer had sealed that view with its earlier one. This ended the correct pair | An offer for the highest view that it has signed is accepted |
| The liar ended six pairs within 10 ms, which raised the timeout to 44 ms | Only a pair that lasts half of its timeout counts |

## Every member is slow

On a host that withheld cycles, the delay score replaced one member after another, and the new pairs failed their short
first timeout. `steal_cycles` reproduces that with real-time threads. Single runs of 2 to 3 s at 1.5M orders/s, on 32 vCPUs:

| Build | A tenth stolen: p50, views | A third stolen: p50, views |
|---|---|---|
| `587a8ef` | 24 us, 8 | 28 ms, 7 |
| Before | 249 us, 14; 30 us, 2 | 94 ms, 64; 99 ms, 42 |
| Before, with a failure timeout of 100 ms | 31 us, 0 | 16 ms, 0 |
| With the replica's own pauses in the timeouts | 23 us, 0 | 11 ms, 6 |

The third row showed that the view changes themselves caused most of the latency.

| Option | Why not, or why |
|---|---|
| Count a replica that pauses as overloaded | Its timeout would be 1 s, and a liar could stall it for that long |
| Back off when all three pairs have been slow | It acts only after the view changes, and a majority of firms could raise the timeout |
| Leave each pair as slow only once per full view | Two noisy moments of the correct pair would leave a liar's pair slow for 10 s |
| Add the longest recent pause | One 4 ms stall of a calm host would break the 25 ms bound |
| Add the paused time of the last 0.5 s beyond one pause | Chosen. `TimerClock` measured it already, and no peer or firm reports it. If only one host is slow, the other two replicas keep their short timeout and replace it |

The remaining view changes come in the first tenths of a second, before the pauses add up. The cost is slower failover while the
host is slow: on four oversubscribed cores the timeout rose to 70 to 230 ms. A delay that all members share for another reason,
such as a slow path from the clients, still changes pairs at the bounded rate.

## The whole matrix

The first 17 runs had left two results unexplained. Running every behavior in both roles, and 100 faulty firms, found these:

| Symptom | Cause | Change |
|---|---|---|
| Gaps of 24 to 25 ms | A lying leader stalls the full view and both of its pairs: one timeout and two halves, plus three view changes | A third each. `skip-blocks` went from 25 to 15 ms |
| `equivocate` kept p50 at 230 to 285 us | Its second vote took over its request id on the memory nodes, so it committed late. It also sent the non-member false cuts, so the second acknowledgment waited for a fetch | A node refuses a second position for a batch: 27 us. A liar that withholds both on purpose still adds that delay, which is below the threshold |
| p50 of 35 to 50 us beside any adversary that stayed a member | Its five threads took one mutex in each pass | The lanes copy the core's status when it changes |
| 100 equivocating firms doubled p50 (17 to 36 us) | 25 firms per lane, each allowed 2% of it and 10,000 uncommitted orders per second | 0.1% and 1,000: 21 to 23 us |
| A replica that paused for 30 ms stayed 100 to 200 ms behind until the load ended | See below | It returned 50 to 60 ms after resuming in most runs. Three runs took 0.2 to over 2 s, for a cause that we did not find |
| `fail-after-readmission` stalled 1.54% of 31 s | The debt counted each 11 ms gap, but not the backlog after it | Twice the debt, and twice the free debt: 0.82% |
| 2 to 5 view changes per second in overload | Orders had become so cheap that a follower's passes stayed under 64 entries | 32 entries: none in three runs |
| 18 view changes in an overload by 4 KB orders | Such orders make few entries per pass. And a replica with space left suspected a full peer, but the other two then formed the pair | Payload counts as load, and two overloaded peers make the third overloaded: 1 |

**The paused replica.** Its lag settled at 21,000 batches, which was the capacity of its buffer of cuts. Whenever the fetch reached that
buffer, the ordering thread and four lanes freed thousands of cuts and blocks through the heap's one lock, and the fetch fell
from 4M to 1.5M orders/s. Each now has a pool of its own, and a quarter of the capacity. Three wrong guesses came first:

- That the firm limits kept it out. They refunded only acknowledged orders, and a replica acknowledges none that it dropped. That was a
  fault too, and they now follow the committed sequence, but the lag stayed.
- That moving the lanes to each fetched batch was the cost. Skipping it turned many slow passes into single ones of 30 ms.
- That a smaller buffer of cuts would do. The lag then fell to 2,000 batches, until the lanes stalled for 40 ms to free their blocks.

Two runs of `sign-everything` as a follower had a p50 of 96 and 173 us from one second after the lie, and in one the last orders committed
1.8 s late. We did not find the cause. One run with early acknowledgments did not show it.

**Mutations.** Of 40 further ways to remove a rule, 18 passed every scenario that the search ran. `MembershipRules` and `PairSelection` now have a scenario for 17.
The other was the core's check for overload on a slow member's report, which repeated the lanes' check and is deleted.

## Deleted

`kRoundTripFactor`, `kWorkPerOrder`, `kLaggingPeerDelay` and `kMaxBatchTimeouts`; the peak round trip and its decay;
the detectors for slow members and stalled firms; the probation's half-life, lapse penalty and remainder; the
censorship allowance per resend; the shared echo quota. `kBytesPerTurn` and `kUnpacedDepth` stay, and each now has a
scenario. `tests/simulation/mutations.toml` removes the rules one at a time, and a scenario fails for each.

## Wrong guesses

- One timeout per stall seemed to give gaps of 10 ms. In the simulator `wrong-view-votes` gave 33 ms: the liar left the
  full view first, and then stalled a pair with each peer. Halving the timeout for the first two pairs gave under 25 ms.
- A peer counted as overdue after three pings. With a 10 ms timeout, a 1 ms stall of the correct peer then made a
  replica choose the liar that it had just suspected. Overdue now means half of the timeout.
- A debt of 200 costs refused the fifth prompt return of a replica that paused twice a second. It became 150, and later 300 with twice the free debt.
- The latency bound of the seeded runs failed in 2 of 2,000 seeds. The orders of one outage had each raised the client's
  resend timeout, from 3 to 118 ms. The client now takes one sample per round trip, as the replicas do for pongs.
- Every exclusion added debt. On a host with a load average of 115, each pair was slow, the pairs replaced each other
  about once per second, and the fault campaign saw no full view for 60 s. With all echoes 3 ms late, the simulator saw
  none in eight probations. Sparing only a replica that is still on probation did not help, because its probation ended while
  it was a member. A replica is now charged once between two full views.
- The simulator's replicas never told clients that they were changing views, so its clients refused orders that real
  ones accept.
- A starting replica has the timeouts of a slow network, so it pings rarely, and a peer that has never answered is silent.
  The first pong from one peer cut the timeouts, and the other was suspected 20 us after its first ping of the view. That
  changed the view in 4 of 2,500 seeds without a faulty replica. Counting silence from the view's first ping
  covers those. It also counts from the first pong, in case that ping was lost (`Failover.FirstPongDoesNotMakeTheOtherPeerSilent`).
- "Most firms" is judged per lane. With 3 faulty clients of 7 in two lanes, one of about 400 seeds changed the view, and with
  3 of 12, none of about 1,250.
