# An AF_XDP transport

## Problem

A commit has four network hops and an answer five, and each costs 3 to 4 us in the kernel's UDP. The aim was an answer in half of Aeron Cluster's time, which is 50 us
at 0.1M orders/s and 74 us at 1.5M/s on kernel UDP. An [earlier experiment](network-path.md#af_xdp) had shown 2 to 3 us less per hop, and was left at that.

All figures are from one 32-vCPU AMD EPYC virtual machine that was running other tests, with the logs on tmpfs and 64 B orders.

## Design

The constraint that decided most of it: an `AF_XDP` socket receives only from the queue to which it is bound, and only sockets with one UMEM, so of one process, can share a queue.

| Option | Why not, or why |
|---|---|
| A queue per thread, with the adapter's flow rules | The fastest on hardware, since threads share nothing. A dialer's port is ephemeral, so the process would have to program the adapter, which veth cannot test |
| A queue per process, and one XDP program that they share | Lets an engine use XDP beside its replica. It needs pinned maps or `CAP_SYS_ADMIN`, and flow rules again. It would save 1 us of one hop in five |
| One UMEM across a host's processes | A killed process leaks its frames, or dies with the fill ring's lock |
| A wire format of its own | Every firm would need root |
| **One process per device, on queue 0, beside the kernel's UDP sockets** | Whatever the program does not redirect reaches the kernel's socket, so a wrong queue, a local peer or a 65th socket costs time and nothing else |

- **Next hops come from the kernel, on a thread.** Learning them from received frames would let one forged frame divert a link. A lookup in the sending thread could wait
  for the RTNL lock on older kernels.
- **The program is assembled at run time.** A compiled object would make Clang a build dependency. libxdp's default program takes every frame of its queue, TCP and ARP too.
- **Sockets are reused.** Closing 64 of them took 3 s, because each close waits for an RCU grace period. For the same reason a process has at most 64 receivers.
- **The completion ring is the free list** of the transmit frames, so a sender takes a lock once per 32 frames.
- **The fault tests drop packets on the bridge.** They dropped them in each host's input hook, which XDP bypasses, so a partition would not have applied to datagrams.

## Roofline

One hop of 200 B between two spinning threads, through `PacketIo`, in us. Two runs.

| | One way, bridge | A send, bridge | One way, one veth pair | A send, one veth pair |
|---|---|---|---|---|
| Kernel UDP | 3.3, 4.3 | 2.9, 3.9 | 3.2, 3.0 | 3.1, 2.4 |
| `AF_XDP`, driver mode | 2.6, 2.7 | 2.5, 3.2 | 2.0, 1.9 | 1.8, 1.8 |
| `AF_XDP`, generic mode | 2.0, 2.2 | 2.3, 2.3 | 1.8, 1.7 | 1.8, 1.9 |

Five hops so take at least 10 us, against 16 to 21 with UDP. **The transport can save 6 to 11 us of an answer, and no more.** The rest of an answer is the passes of the threads
on the path and the hand-offs between them, which are the same on every transport. An answer in 25 us would leave 3 us per hop for those.

## Attempts

The commit's p50 at 0.1M/s with one lane, before orders were batched. One run each.

| Variant | p50, us |
|---|---|
| Kernel UDP on loopback | 55 |
| Kernel UDP on the veth hosts | 63 |
| `AF_XDP`, driver mode | 65 |
| `AF_XDP`, generic mode | 49 |
| The same two without sender threads | 94 and 81 |

1. **Wrong guess: that the driver mode is the faster one.** It was no better than UDP. veth then passes all senders' frames through one queue, whereas the generic mode lets each sender's
   core deliver its own. So veth gets the generic mode, and other devices the kernel's choice.
2. **No sender threads,** since a send is cheaper. It is not cheap enough: a thread that sends to three peers in turn delays the third and its own next pass.
3. **A profile** of that run gave the send call 25% of all samples. Of the call, 29% was the receiving socket, 14% the bridge and 8% the generic mode's copy for headroom. 12% was a wake-up callback:
   the `AF_XDP` socket and the kernel's were joined in a nested epoll set, which stayed registered while the receiver spun. A socket now has two descriptors, which both leave the poller's set. This change was not timed by itself.
4. **A veth pair per pair of hosts** in place of the bridge saves 0.2 to 0.5 us per hop (above). It would need a device per peer, and a rack has a switch anyway, so it was not built.

## Result

`slotlog bench --transport xdp --until answer --size 64 --duration 0.6 --set lane_count=1`, with batches, alternating with `--transport network` on loopback.
The answer's p50 in us. Every run was verified, and had at most 20 ms of steal time.

| Rate | `AF_XDP` | Kernel UDP, loopback | Kernel UDP, the veth hosts |
|---|---|---|---|
| 0.1M/s | 60, 59, 59 | 62, 69 | 74 |
| 1.5M/s | 545, 210, 21,100 | 872, 214 | |

The first run of each cell, and the veth column, are from an earlier commit. With the default lane count, `AF_XDP` took 108 us at 0.1M/s. In the run of 21 ms the commit took
155 us, and the answers fell behind; one `OutputReader` sustains only about 1.4M answers/s on the network. Four more runs at 1.5M/s, two per transport, took 200 to 300 ms,
with 4 to 7 s of steal time and 70 to 120 runnable threads.

**The aim is missed.** Aeron Cluster took 38 us at 0.1M/s in one run beside these. `AF_XDP` gains 3 to 15 us at that rate, about what the roofline allows, and nothing visible at 1.5M/s.
Half of Aeron's time needs shorter passes and fewer hand-offs first.
