# The operator corrects log time

## Problem

[No rule of the replicas](bugs/bug-timestamps-lag-after-suspend.md#steps-remain) can tell a corrected clock from a glitch. After all clocks
stepped forward, timestamps lagged for 60 s. After they stepped back, timestamps were ahead for 64 times the step, by an amount
that changed with time and with each view change, so nobody could compute an entry's true time.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| A log that is ahead | The command lowers the next timestamp | Seeking by time, extracts and every expiry queue rely on timestamps that never decrease |
| | Log time stands still until the clocks arrive | No timer fires meanwhile, and all those entries share one time |
| | Log time is the wall time plus a logged offset | Chosen. Timers run at the right rate, and the true time of each later entry is its timestamp minus the offset |
| Where the offset is | In each batch header | Changes the chain digest and every stored format for a rare event |
| | Nanoseconds in the command's `key` | Needs a decoder in three languages |
| | Seconds in its `subject` | Chosen. Every reader shows that field already. The rounding error is at most 0.5 s, half of what two clocks may differ by |
| A log that is behind | A positive offset | The replicas would add the step to it after 60 s |
| | The command names the operator's wall time, and a replica applies a step that leads there | Chosen. A replica that replays an old command during a glitch applies nothing |
| Who computes the offset | The operator types it | A typing error moves log time forward for good |
| | The second highest of the replicas' reports, among those whose clock agrees with the operator's | Chosen. A liar can only lower it, and the rest then slews away |

## What we got wrong

- A follower's upper bound ignores backward steps until its next seal. Adding the offset to that bound would have let a lying
  leader move time forward by the whole step. `CorrectedTime.LeaderDoesNotMoveCorrectedTime` covers it. Our first test used the
  adversary's `false-timestamps` and passed without the rule, because such a proposal never matches the leader's own vote.
- A follower checked a timestamp when the proposal arrived, which can be before it has committed the command. The upper bound is
  now checked at the vote, when the lanes run again. The lower bound stays at the arrival, because a cut may wait for its blocks.

## Costs

The offset stays until the operator removes it. `tail --since`, extracts and engines use log time, so their users must subtract it.
