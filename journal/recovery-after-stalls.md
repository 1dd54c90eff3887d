# Recovery after stalls

**Problem.** On a host that withheld a few percent of the cycles, 1.5M orders/s over the network had a p99 of seconds. The suspects were the
flow controls: signed resends, the congestion window, credits and a session's window.

## Method

`slotlog bench --transport network` runs the standard workload on 24 cores of a 32-vCPU virtual machine, with logs on tmpfs and without link-time
optimization. `steal_cycles` runs on the same cores. Each figure is one verified run of 4 s, in which the virtual machine's own steal time was below
0.6 vCPU-seconds. A temporary build switched the controls off, and timed what held up the busiest firm. Threads' times are from `schedstat`.

**The limit.** The busiest firm offers 215,000 orders/s through a window of 256, so its mean round trip must stay below 1.19 ms. It is 0.07 ms without
stalls. A slice of `steal_cycles` lasts up to 20 ms, and an order that meets one waits for its rest or until the scheduler has moved the thread.

## Sender threads

With `--until answer` and 15% of the cycles stolen:

| Change | M/s | p50, p99, ms | Busiest firm's round trip, ms | Share of its time behind its window, its link's limit, the credit, the congestion window |
|---|---|---|---|---|
| None | 1.40 | 21, 1,720 | 1.2 to 1.6 | 62%, 22%, 0, 0 |
| No resend timeouts | 1.29 | 65, 3,574 | 3.4 to 7.2 | 10%, 71%, 0, 0 |
| A window of 1,024 orders | 1.44 | 29, 2,005 | 2.7 to 3.2 | 15%, 59%, 0, 0 |
| Both | 1.47 | 22, 709 | 2.6 to 3.0 | 27%, 51%, 0, 0 |
| **No sender threads** | 1.50 | 1.2, 21 | 0.5 to 0.6 | 31%, 1%, 0, 0 |
| Sender threads that sleep after stalls (chosen) | 1.50 | 2.1, 200 | 0.5 to 0.9 | 44%, 4%, 0, 0 |

I expected the session's window to be the cause, because the busiest firm waits behind it. But a larger window only moved the wait to the next limit.
The round trip was the cause. Six spinning sender threads took 4.5 cores, so the lanes and ordering threads waited for a core for 14 to 20% of the time, against 5%
without them. And each is one more thread whose stall holds up a commit.

A sender thread slept only after losing half of 40 ms, and then for 100 ms. It saves an order about 30 us, and stalls of 4 ms for 1.5% of the time cost as much.
So each thread now has a budget of 0.5% for its stalls, and sleeps until an excess is repaid. On a quiet host it never sleeps: the commit's p50 and p99 were 70 and 157 us, against 73 and 220.

## The congestion window

[On separate machines](long-path-packets.md) the window was the suspect for a regression. `experiments/stalling_hosts` reproduces it.
