# Deciding a value from three answers

## Problem

Independent tests by models found nine bugs with one cause. Readers took the second highest of the answers so far, with a
missing answer as the lowest. That stops a liar from raising a value. But of two answers it is simply the lower one, so
one stale or lying party chose it. `tail --output` ended early in 104 of 180 runs beside a paused replica.

## Options

| Rule | Why not |
|---|---|
| Wait for two `running` engines | A liar says that it is running |
| Wait for all three | One crashed party blocks every reader |
| Wait for two equal answers | Under load, with one party down, the two others may never be equal |
| Take the higher after a timeout | A liar then chooses the value whenever the third party is slow, and every start beside a crash costs the timeout |
| The second highest of the latest answers, once it reaches two parties' first answers | Chosen |

One of those two first answers is a correct party's, so the value is not older than the question. The second highest is
not above a correct party's latest answer. For a constant value the rule is "two equal answers, or the median of three".
It is `decide_value()` in `src/base/quorum_value.h`, and needs no clock.

## Where it applies

- **The end of an output stream.** A stream beyond the end stays `kOpening` until its last sequence and output generation are decided.
  The publisher, the gateway and the documented recipe already waited for `kOpen` on such a stream, so programs in every
  language get the fix unchanged. The first plan was to return nothing from `get_last_sequence()` until then. But a stream
  with messages opens at its first one, and C has no "nothing", so a loop that compares the two sequences would have ended
  early more often than before. Holding the messages back instead deadlocks: an engine without credit reports no newer end.
  So on such a stream the value stays a lower bound, and `tail` opens a second stream for the end.
- **The start of a trimmed log.** Starts do not converge, so two different answers would stay undecided beside a crash. After 1 s, or at once if the third
  replica refuses connections, the higher one counts. Without the third replica, that is the first entry that two can deliver.
  A liar can still move the median between the correct starts by one entry per attempt, so after eight such attempts `tail` and `export` take the lowest of those attempts' highest starts.
  The first version took the eighth attempt's highest, which a liar could choose.
- **`set-rules` and `accept-build`** take the logged builds and the first void index from all three replicas.

## Not yet fetched is not trimmed

A replica now withholds the error while its backfill may lower the log's start. A flag in the error would have let a reader name the
cause of its wait, but each reader would have had to interpret it. An engine is exempt, because the error makes it read the peers.

## Costs

- A stream at the end of the output needs a third answer if the first two differ. With one engine down and another far behind, logins and
  publishers wait until that one has caught up. They used to start at its old position.
- On a trimmed log whose two answering replicas have different starts, a reader beside a paused replica starts 1 s later.
- While a backfill waits for a peer that is down or silent, that replica withholds its start. If the other peer has trimmed the range, that ends 30 s after the last progress. Until then `tail` and `export` without a start may time out.
- No message path changed.

## Limits and leads

- A stale engine and a liar that repeats its answer are two faults, and can still lower the end of the output.
- `wait-healthy` compares what peers can observe: the view, the links and the engines' heartbeats (`HealthTest.OneReplicaCannotHideWhatItsPeersObserve`).
  No peer observes a replica's disk or files. A liar can answer any challenge from memory and fail later, so no status can prove that it tolerates a fault.
- A login at sequence 1 could get the void session name beside an outdated engine. It has the cause and the fix of the rejected logins.
- A stale address of one replica, beside another that has trimmed more, makes a reader without `--from` start later. The reader cannot tell that from a crash, and logs its start.
- A liar can make a reader hold 256 KiB per stream. That is the window of a correct engine that is ahead, so no smaller bound exists without a smaller window.
- The hang of a standby or an engine after a backfill has the cause and the fix of the quorum subscriber's.
