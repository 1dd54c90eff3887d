# The sharded gateway

**Problem.** One thread read all sockets and one wrote them. An order and its answer cost about 9 us in the kernel's TCP code, so one gateway
stopped at 0.6M orders/s, and four answered 1.5M/s with a p50 of 3.9 ms. A prototype that only echoed needed 8 threads for 0.13 ms at that
rate, and separate readers and writers lost to threads that do both. One thread checked passwords, 500 per second.

## Who does what

The options were compared on paper. Only the last was built.

| Option | Result |
|---|---|
| A `Client` and an `OutputReader` per worker | Eight links per replica and engine. In the prototype four links raised the commit from 77 to 122 us |
| Workers only move bytes, and one thread parses | Whether a Logout Request has arrived, and whether input preceded Login Accepted, are facts of the socket. Each would need a round trip |
| A ring per connection | Three or four cache misses per order on the one thread that submits |
| **Workers own the socket and the protocol; the stages own sessions and streams** | One contiguous queue per pair of threads |

- **The queues grow instead of blocking.** They form cycles, so bounded ones would each need an overflow path. A credit window per connection and
  direction bounds them. Pausing at a full socket would not: a descheduled worker reports nothing while a replay runs.
- **Every end of a connection takes one path:** worker, order stage, output stage, worker. The cause therefore follows the last message, and the
  session is closing before the client hears of it. `Peer`, its atomics and the rule of who may write when are gone.
- **The acceptor keeps a connection until its password is verified.** A TLS handshake or a flood then costs no worker any time, and eviction needs no lock.
- **Logins can overtake each other** on different threads, so each carries its arrival time, and only a later one replaces. The order stage
  asks the worker to read the socket once more before it opens a session, which keeps an abandoned login without effect.
- **Idle timeouts count timer intervals.** That replaced two rules about the gateway's own pauses.
- **TLS is a codec on memory buffers.** With OpenSSL on the socket, one `SSL_read` can consume control records without bound, and an edge-triggered
  reader needs a second system call. `MSG_PEEK` cannot find an encrypted Logout Request, so the worker reads the socket's remaining input instead.

## Operating it

| Question | Rejected | Chosen |
|---|---|---|
| How `status` finds gateways | Addresses in `cluster.toml`: a second list to maintain, and a port to open | Each reports over its existing links. The row needs two replicas |
| How to disconnect a user | An administrative port: the gateway would have to follow the operators' keys. Looking up every user after each command: seconds for 10,000 | The log keeps each user's latest disconnection, and a gateway asks for the next after its index |
| Passwords in an import | Chosen ones lack the 50 random bits on which the cheap hash relies | They are generated, and printed before their entry, so an interruption loses none |
| Pairing an order with its answer | The next message: it may be another user's fill | The log index of a sampled order |

## Measurements

`slotlog bench --interface gateway --transport network --size 64 --duration 1`, 600 firms, verified. One 32-vCPU Xeon virtual machine ran the
generator, the cluster on tmpfs and the engines too. At 1.5M/s they used 31 cores, and other programs ran at times.

| Gateway, with 8 workers | 0.1M/s, p50 in us | 1.5M/s |
|---|---|---|
| One output thread, 4 lanes | 276 | 0.92M/s and 0.98M/s answered |
| One output thread, `--set lane_count=1` | 113 | p50 618 us |
| The same, with each byte of a backlog moved at most once | | p50 668 us and 19.8 ms |
| The same, with CUBIC in place of the host's BBR | | p50 635 us and 20.6 ms. Not kept |
| The same, with Reno, 6 workers and 6 generator threads | | p50 25.6 ms |

- Four lanes spin on 12 cores, and give the order thread 12 links. Its backlogs then grew, and each append moved a whole backlog: `memmove` took 14% of that
  thread. Moving each byte once gains nothing without an overload.
- The runs of 20 ms were the output thread. Its passes took 2.1 ms for 3,500 messages, or 0.6 us each, of which the gateway's own forwarding is 0.05 us.
  Once behind, it never recovered. The congestion control was a wrong guess. Each four workers now have an output thread.
- The gain of that second thread is not measured. Its runs shared the host with 50 to 100 other runnable threads, and answered 0.73, 0.77, 0.82 and 0.82M/s,
  with the wait before the log. One such run with one output thread answered 0.60M/s, and one at 0.1M/s had a p50 of 249 us.
- The order thread is the next limit. At 1.5M/s its median pass spends 15 to 35 us polling, 23 to 53 us on submissions and 23 to 51 us in the three sends.
  Sender threads, or a second order thread, are untried.

**Logins.** 10,000 passwords took 17.2 s on 8 threads, and 2,000 took 3.3 s, with the threads busy for only 2 cores in all. Half of their time was in
the kernel, because libsodium maps, fills and unmaps 4 MiB for each hash, which takes the process's memory lock. The lookups also take turns. Which of the two
serializes them is not measured. Hashing in reused memory, and concurrent lookups, are untried.
