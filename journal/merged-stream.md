# One merged output stream per engine and reader

## Problem

A reader of 600 firms did not keep up with 1.5M answers per second: `bench --until answer --size 64` had a p50 of 1.4 ms on shared memory, and 28 ms on
the network. Each pass of an engine scanned all streams and sent a chunk with a header of about 60 bytes for nearly every message. The reader copied
it into one of three buffers of its stream. Answers went over TLS, and an engine of a network cluster read its own replica over loopback.

## How a stream joins

| Option | Verdict |
|---|---|
| The reader names one index for all three engines, so that their bytes are equal | Not built. An engine that has passed the index must rewind, which stalls all other firms for a round trip at each login, or refuse, which needs the fallback below anyway |
| Each engine merges a stream when it has caught up. A record names its stream, sequence, day and index. Where two engines differ, the reader moves the undelivered records to the per-stream comparison | Chosen. It needs no new request, and pausing, durable reads and void output work as before. Its cost is under [Overload](#overload) |

A merged record counts against its stream's window, so the reader's memory has the same bound as before.

## Measurements

A 32-vCPU Intel Xeon virtual machine, 64 B orders, runs of 1 s, logs on tmpfs. Tests of other builds often ran beside them, and runs that this
ruined are omitted; most cells are single runs. The times are p50 in us, from the scheduled time, at 0.1M/s.

| Variant | Commit | Second engine applies | Answer | From the engine to the answer |
|---|---|---|---|---|
| Shared memory, before (4 s of steal) | 13.0 | 13.5 | 29.3 | 15.8 |
| Merged | 10.8, 11.5, 11.3 | 10.8, 11.2, 10.9 | 13.9, 14.1, 14.0 | 3.1, 2.9, 3.1 |
| Merged, and the applying thread sends | 11.5, 11.1 | 11.2, 10.7 | 13.0, 12.5 | 1.8, 1.8 |
| Network, before (1.3 s of steal) | 84.5 | 106.0 | 152.6 | 46.6 |
| Merged, over datagrams | 82.4 | 98.8 | 111.1 | 12.3 |
| The same with order batches, the log still over loopback | 72.2 | 82.4 | 91.6 | 9.2 |

The roofline from the engine to the answer is one datagram, about 6 us, and on shared memory one ring record, about 1 us.

The removal of the delivery thread's pause of up to 25 us for engines was not timed by itself on an idle machine.

## What was not kept

| Attempt | Result |
|---|---|
| The applying thread sends (`experiments/engine_output/send_from_applying_thread.patch`) | It gains 1.2 us. But each system call, replay and signature check then takes time from the state machine, and heartbeats stop while the application is outside `run_for()` |
| The engine maps its replica's buffer | Not built. Through the delivery thread, the second engine applies an order 0.3 us before the client accepts its commit, and a ring keeps the engine out of the replica's memory |
| Software prefetch in the ring's unpacking | 4.8 against 4.5 ns per line for 64 KiB records, and 5.8 against 9.0 for 16 KiB, in a microbenchmark |

## Overload

One reader on the network is bistable at 1.5M/s. If it stays merged, the p50 is 226 to 239 us (two of 13 runs), at a commit p50 of 109 to 140. Otherwise it falls behind
within 100 ms and stays behind, because the per-stream comparison handles only about 1.4M messages per second. The profile of that path shows cache misses on the streams' buffers.
The profile of the merged path at 0.7M/s has about 500 ns per message for its three copies: 150 to unpack the rings, 130 for the streams' counters and 60 to decrypt.

| Attempt, with one reader at 1.5M/s | Answered, M/s | p50 |
|---|---|---|
| Rings of 1 MiB; a stream joins whenever it has caught up | 1.27, 1.37 | 18, 12 ms |
| Rings of 4 MiB; it joins only if under 256 KiB are unread; the cursor keeps its offset (kept) | 1.41, 1.41 | 31, 32 ms |
| And the counters in four cache lines, prefetched (kept) | 1.43, 1.43 | 32, 29 ms |
| And a pause of up to 8, 16 or 32 us between datagrams (`pace_datagrams.patch`) | 1.39 to 1.42; once 1.50 | 28 to 36 ms; once 239 us |
| And no chunks until the reader has read its merged records (`drain_merged_records_first.patch`) | 1.21 to 1.25; once 1.50 | 217 to 234 ms; once 226 us |

The last attempt fails because the engines then merge different streams for long, and each difference separates all undelivered records. The guess that
the count of datagrams was the limit was wrong. So `bench` uses one reader per 750,000 orders per second. A shorter record header than 32 bytes is untried.

## Catching up

Commit `f097348b` removed the causes of that bistability. Its own measurements were lost, so the gain of each change by itself is not known.

| Cause | Change |
|---|---|
| One difference between two engines moved the records of all streams to the per-stream comparison | Only the stream that differs moves. Each entry links to its stream's previous one |
| Chunks were decoded, encoded and compared one message at a time | `RecordQueue` holds runs as they arrive, and one comparison covers a run |
| A credit counted bytes per engine | It names a sequence, and the engine maps that to bytes |
| Small chunks filled the ring of a reader that was behind | An engine has at most 512 KiB of chunks in flight |

