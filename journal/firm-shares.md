# A share per firm

**Problem.** In an overload, a firm with eight sessions got 7.7 times the share of the others, and one session that ignored its [credit](flow-control.md) 1.6 times. Only clients applied the credit, and each session had its own.

## Options

| Option | Result |
|---|---|
| Withhold acknowledgments | Rejected on paper: a modified client does not wait for them |
| The leader proposes less of the firm | Rejected on paper: the firm signs, and the followers then take the leader for a censor |
| Leave the firm's links unread while it exceeds this replica's credit | Tried. The eight sessions still got 8.2 times the median |
| The same with the median of the three credits (chosen) | Below |

To the protocol, an unread link is a slow path from that firm, which any firm can cause already. So the rule adds no case to the detection of slow members. A block that waits for an order still has its link read.

I expected the three replicas' credits to be close. They are three integrators of nearly the same latency, so one drifts to the maximum and one to its lower bound. In the first run the leader had 26,000 to 98,304 bytes
while the followers had about 3,000, and the leader alone decides the rate of a direct firm. The lanes now tell each other their credits, once per millisecond and only during a limit. The lowest of the three would let a liar limit an idle lane.

A share is a rate: the credit per 200 us, which is what a correct client approaches as its path grows. It is at least what the second-busiest firm's session has just sent, so a liar that gives the clients a higher credit
than the replicas cannot have most correct firms delayed. An order costs at most one credit, because a session may always have one outstanding. A firm may exceed its share by one window, which it may have sent before the limit began.

## Results

The simulator's `Shares` scenarios give one lane a capacity of 1M orders/s, with 12 correct firms and one that keeps its windows full. These are commits in 50 ms, of seed 1:

| The faulty firm has | Rule | Its commits | The correct firms' least and most | Their highest p50, us |
|---|---|---|---|---|
| One session | None | 12,032 | 1,827, 3,525 | 1,019 |
| | Chosen | 4,608 | 2,619, 4,532 | 306 |
| Eight sessions | None | 28,160 | 1,382, 2,183 | 446 |
| | Chosen | 4,096 | 3,121, 3,970 | 245 |
| Eight, and the view is a pair | None | 28,032 | 1,385, 2,169 | 445 |
| | Chosen | 4,480 | 2,935, 4,176 | 320 |

With processes, on shared memory and 24 vCPUs of a virtual machine whose other cores were saturated, the faulty firm got these multiples of the correct firms' median. Each is one run:

| Load | Its sessions | Before | After | Share of the busy time with a limit, after |
|---|---|---|---|---|
| One lane, 64 firms that offer 13M orders/s for 1 s | 1 | 3.9 | 1.6 | 78% |
| | 8 | 16.1, 27.5 | 3.2, 2.3 | |
| `overload_campaign.py`: three lanes, 200 firms | 1 | 1.6 | 1.4 | |
| | 8 | 7.7 | 6.1 | 15 to 45% |

The "after" runs were in periods with over 100 vCPU-seconds of steal time per minute, and the campaign's "before" runs were on a quiet host. **So the campaign's case with eight sessions still fails**, which it reports as expected only beside steal time. Each stall ends
the limit, because the lane is then not busy, and the next one begins only after 3 ms. It has not run on a quiet host. Keeping the shares for some time after a limit was rejected on paper: the standard workload has
short limits after stalls, and its busiest firm could then never drain its backlog.

## Cost and limits

- Without a limit, a lane tests one more flag per order and per sweep, and sends nothing. It was not timed.
- A link with several firms is always read. Its `Client` divides each firm's credit among that firm's sessions, but a modified one need not, and a firm on several such links has a share on each.
- The rule needs a credit, and a lane sets one only while its own thread is busy. If stalls or the disk limit the cluster, each session has its window, so eight sessions get more.
