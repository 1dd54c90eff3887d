# Log time

## Problem

Engines take their time from the log, and a timestamp was `max(parent, leader's clock)`, checked only against being
a second ahead. An audit showed two ways to freeze it. With the leader's clock an hour behind, followers accepted a
constant timestamp, and an order with a time in force of 1 s traded after 5 s. After all clocks had been a day ahead
for one order, time stood still for a day. Neither showed in `status`.

## Options

These were compared on paper; only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| A lagging leader | Refuse any timestamp a second behind | A follower that was paused, or whose clock is ahead, blames a correct leader. A pair with differing clocks and no spare stops the log |
| | The leader stamps the median of three clocks | Hides a wrong clock, but a lying leader still needs the check |
| | Refuse only if the third replica's clock agrees, against a time that omits own pauses | Chosen. Heartbeats carry the clocks, so a wrong one is also excluded and reported while the log is idle |
| A log that is ahead | Let timestamps decrease | Breaks P2 and every engine's expiry queue |
| | Add 1 ns per batch | Passes a test for increasing timestamps, but orders still never expire |
| | Bound each timestamp by its parent's plus the elapsed time plus a tolerance | A lying leader gains the tolerance with every batch |
| | Each replica runs its own clock from the log's end at its start | Replicas that start at different times disagree, and refuse each other |
| | Run from the view's start position | Chosen. All members share that position, and a follower seals before the leader starts, so the bound needs no tolerance |
| A forward step | Follow at once | One order during a glitch puts the log ahead for good |
| | Defer for 60 s unless a peer agrees | Chosen. The exception readmits a corrected replica at once, and makes a real step take effect on all replicas together |

## Costs

- A log that is ahead loses 1/64 of the elapsed time, so a lead of 1 s ends in about a minute, and a 1 s order lasts
  16 ms longer meanwhile. It also loses the time between the last batch and a view's start.
- After a real forward step of all clocks, timestamps lag for 60 s. [A suspend](bugs/bug-timestamps-lag-after-suspend.md) is exempt.
- One heartbeat after a pause is as old as the pause, so skew counts only after 200 ms of such heartbeats.
