# Output that no engine has is recomputed beside the live state

## The problem

Three expected-failure tests showed output that was lost although its inputs existed:

| Case | Cause |
|---|---|
| Two wiped engines, and a segment that the third has lost | They restore the third's snapshot and never replay below it |
| Three wiped engines after an upgrade, of which one replays first | The others restore its snapshot, and its early output has no certificate |
| One damaged block at one of two holders of an imported segment | The copies have different digests, so no block of the segment is certified |

## Recomputation

| Option | Result |
|---|---|
| Prefer a replay to a snapshot at the start | A wiped engine would replay for hours whenever the log is whole, and a segment that is lost later stays lost |
| Rewind the live state | All three engines find the same loss at the same time, and stop answering together. The build check, the served mark and the divergence rules all assume that the state only advances |
| A second state machine | The API passes one object, and existing engines have no factory |
| `fork()` | The process has a dozen threads and open links |
| Alternate two states on the one state machine | Chosen. `save_state()` and `restore_state()` exist, and the live path gains one branch |

A peer decides only *whether* a replay starts, and only for output that this engine lacks anyway. The bytes come from the engine's own replica.
A certified digest verifies a segment at once. Output without a digest waits until the replay reaches the live state's checksum of all output, because
two engines with the same new build would otherwise agree on changed messages.

A gap is found by counting: the restored snapshot states how many messages precede it, and the listed tables have fewer.

## Imported segments with damage

The log of that case is trimmed, so nothing can be recomputed.

| Option | Result |
|---|---|
| Split the segment around the hole | It passes the test, whose blocks have one message. A real block of a quiet firm spans the segment, and so would the hole, for all firms |
| The intact holder attests the damaged holder's subset | A liar lists a nearly empty subset while the third engine is still down, and replaces two correct copies |
| Copy the blocks with equal digests | The conversion repacks the blocks after a hole |
| Each engine takes its own messages and those that both peers hold | Chosen. It also makes one whole segment of three differently damaged ones |

A subset is then certified only if a correct engine had no more. The intact holder moves its larger copy to `uncertified/`; no reader could get its extra messages, which need two engines.

## What went wrong

The first run of the new tests timed out because the fixture still limited the mock replicas to index 600.
