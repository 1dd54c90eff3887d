# A killed loser of an open made a live number look free

**Found by.** A model, while it fixed [the case of a loser that detaches](bug-lost-open-frees-live-number.md).

**Symptom.** Two processes open one number, and the loser is killed while it has the slot's attachment. Until the winner attached again, an
automatic open superseded it. A winner that did not poll for 250 ms also got a disconnect entry.

**Cause.** A replica took the attachment for the session's link. The newest attachment wins, whether or not its open does.

**Fix.** Each heartbeat names the generation that its sender has opened or is opening, and one precedes each open. A lane keeps these claims per link.
A closed link or a `Detach` counts as the session's loss only if no claim of the committed generation, or of a later one, remains.

| Option | Result |
|---|---|
| Count every link that has attached and not detached | Rejected. A frozen predecessor would delay its dead successor's disconnect entry from 250 ms to 5 s |
| Infer a link's generation from the committed one at its attachment | Rejected. It is too low on a replica that lags |
| **The client names its generation** | Chosen. It costs one query per open |

A `Detach` can now count as a lost link, which also fixes [the delayed disconnect after an abandoned open](bug-abandoned-open-stays-attached.md).

**Tests.** `test_killed_loser_does_not_free_a_live_number`, `test_abandoned_open_does_not_delay_the_disconnect`.
