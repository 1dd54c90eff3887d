# The RDMA link

## Problem

Shared memory puts all replicas in one failure domain. Over the kernel's network stack a hop costs 8 us and a commit
about 80 us at best (docs/internals/links.md), against a target of 20. Only one-sided writes close that gap. There was no
hardware, so everything below ran on soft-RoCE in QEMU, whose timings mean nothing.

## Library

libibverbs without librdmacm. The TLS handshake already authenticates both ends and can carry the 37 bytes that a
queue pair needs, and a second connection manager would be a second, unauthenticated way in. UCX and libfabric were
not built: revoking one writer needs a protection domain and a region per link, which verbs gives directly.

## Waking a reader

Only the last option was built; the others failed on paper.

| Option | Why not |
|---|---|
| Immediate data on every write | A receive and a completion per flush, and a stalled reader would stall its writer |
| A sleep word in the writer's memory, as on shared memory | That design waits 4 us for stores in flight. A write in flight has no such bound, so a lost wake-up would cost the 250 ms sleep limit |
| A byte on the TCP socket | The same race, and a system call in the writer |
| One sleep notice with the reader's position, answered by one wake-up | Chosen. The writer sees from the position that a notice crossed a write. Two receives per link suffice |

Its price: a notice also wakes a sleeping writer. An idle replica in the guest makes 180 to 200 posts and as many
completions per second. Arming the queue for solicited completions only would avoid that wake-up, but needs a second
arming whenever a flush follows the first. A spinning writer checks one link's completion queue per pass.

## The seal

AES-128-GCM per record, with the incarnation as the nonce, so nothing but the 16-byte tag is sent. It shares the key
rotation of the datagram path. Sealing whole flushes, as datagrams do, would need a second ring and a copy at the
receiver before the reader could poll.

Processor time per record on shared memory, both ends, three runs: 87 to 170 ns at 64 B, 241 to 488 ns at 1 KB, 670 to
1,257 ns at 4 KB. The round trips between two threads (`link_benchmark`, `shm_sealed`) could not be measured: the
machine's load put both threads on one core. `experiments/sealed_shared_memory` seals every shared-memory link, to measure
a whole cluster. It commits and verifies, but has not been timed on a quiet machine.

Wrong guesses:

- The tag first came out of the record size limit. The protocol's largest messages are exactly that limit, which the
  link test of the longest record showed. The ring's geometry now has a trailer.
- A seal does not protect the ring's header. One forged header with a later incarnation makes the reader skip ahead for
  good, while TCP heartbeats keep the link open. So heartbeats carry the reader's position.
- Region keys are consecutive. The region's address was first its virtual address, which also told every firm about the
  replica's address space. It is now random.

## Soft-RoCE

- It takes a retry count of 7 to mean without end. With RoCE packets blocked, the handshake's probe write never failed,
  and the user saw only a timeout. The probe now has a timeout of its own.
- `ibv_query_gid_table` fails for a buffer of 2,048 entries, and works for 1,024.
- A guest with two cores commits 100 orders of 4 KB per second, against 300 on shared memory. `test_stopped_replica`
  sends 5,000. It failed twice while other work shared the guest's cores, and passed twice without, once timed at 178 s. Guests
  multiply the harness's timeouts by five.
- Four guests with one core each and 1% loss (1,068 of 105,333 packets) committed and verified all of 1,069 orders, and
  went on after one host lost power.

The guest mounts the host's `/usr` under an overlay and boots its systemd. So it needs no root image, only
Debian's kernel and busybox (72 MB).

## The whole suite with lanes

Split over idle four-core machines, all 45 cluster tests, the link tests and the separate guests passed. Their durations add up
to 25 minutes. The failures of `test_stopped_replica` needed a loaded host, so it ran beside 6 or 12 busy loops on four cores.

| Code | Busy loops | Result |
|---|---|---|
| Before both fixes | 6 and 12 | 3 of 4 failed: `submit` refused 8 to 56 orders, because one live replica was silent for 80 ms |
| [Silence is not evidence](stalls-and-retries.md#silence-is-not-evidence) | 6 and 12 | No refusal. Two passed in 377 and 425 s. One never caught up. One, with 12, formed no view in 300 s |
| Also [a slow fetch keeps its progress](catch-up.md#a-slow-fetch-kept-almost-nothing) | 6 | 6 of 6 passed, five in 97 to 227 s and one in 616 s |

The start without a view is unexplained: no node answered `status` in time, and 15 further starts beside 12 loops all succeeded.
