# Independent audit

## Problem

The authors of the replicas also wrote their tests. This audit, by a model that wrote neither, checked
the promises in `docs/guarantees.md` from outside.

## Method

A Python recorder and checker, kept outside the repository, share no code with the product or with
`tests/cluster`. Three firms with uneven rates (about 2,500 orders per second in total, 64 to 4096
bytes) ran `slotlog submit`. `tail --follow` recorded each correct replica throughout, and a final
`tail` read each whole log. Buffers were 4 MiB.

The 16 configurations were both transports, both pair paths and both durability modes, each with and
without a memory node down. A fault run applied, in random order and mostly to the leader: `kill -9`,
SIGSTOP, a wiped disk and buffer, an old copy of the disk, two replicas killed, and all nodes killed.
An adversary run used one of the 40 behaviors for at least 1.2 s, in one configuration.

| Promise | Check |
|---|---|
| P1 | Each acknowledged order is at its acknowledged index on every correct replica |
| P2 | Live streams and final logs are equal, with no gap, duplicate or decreasing timestamp. Session order holds, and an order acknowledged before another was sent has the lower index |
| P3 | Each delivered payload is one that its firm sent, and no refused order is delivered |
| P4 | No order sent while two replicas are down is acknowledged before one returns |
| Progress | Commits continue, no order stays unknown, and each fault run returns to a full view and passes `verify` |

Into each fault run's record the checker planted a loss, a duplicate, a reordering and a forgery (in
all logs alike, so that comparing replicas cannot find them), a divergence, a gap and a commit without
a quorum. It reported every one.

## Results

Eight cores of one host, which other jobs overloaded (load average up to 67).

| Commit | Fault runs | Adversary runs | Committed orders | Violations |
|---|---|---|---|---|
| `e4415df` | 16, six faults each | 40 | 1,214,569 | 0 |
| `4c378f1` | 16, three faults each | 40 | 427,977 | 0 |

Two findings, neither of which loses or reorders an order:

- **Refusal can take more than 100 ms.** With two replicas killed, orders were still accepted after
  312, 338 and 365 ms in 3 of the first 16 runs, and after 232 ms in a trial run, all on network links.
  The second campaign saw up to 438 ms.
  The probable cause, not isolated, is the grace period that scales with commit latency up to 500 ms.
- **Peers do not refuse a replaced replica that resumes.** In one run, the old process took part in
  view requests, the view number went from 37 to 67, and the replacement stayed excluded for all 7 s
  observed. The other two committed every order.

Not checked: latency, full load, partitions, real power loss, `recover`, and the attribution counters.

## Tests changed after failures

| Change | As strict? |
|---|---|
| The frozen-replica test uses a new address, over the network only | No. The original setup was unrealistic, but the new one drops shared memory, freezes an idle replica, and restarts the peers, which discards the old links. Neither version asserts that the old process is refused: both kill it before the last wait for a full view, and so miss the second finding |
| Sanitizer runs use 300 orders per second | No, for those runs: the same assertions see a twentieth of the streamed load, so fewer interleavings and buffer wraps. The release run is unchanged. The failure showed that a saturated cluster readmits no replica, which was not fixed |
| `get_replica_status` retries | Yes for the values, which are asserted as before, and a dead replica still fails after 60 s. It no longer notices a missed query; `test_status_has_the_documented_fields` still requires an answer at once |
| The bench smoke test has a 30 s grace period | Yes for verification and for committing every order. No for availability: a stall beyond 80 ms failed it and now passes, in the release run too. Limiting the setting to sanitizer builds would restore that |

## Changes that followed

A replica now reads its register twice a second and exits when two memory nodes show a higher epoch.
The frozen-replica test asserts that exit instead of killing the old process. The bench smoke test's
long grace period applies only to sanitizer builds.

The same campaign on `ab81429`, after the last code change, had 16 fault runs and 40 adversary runs,
550,224 committed orders and no violation.
