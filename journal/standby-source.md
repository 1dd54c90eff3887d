# The standby reads one replica

## The problem

The standby compared the whole streams of all three replicas. At the standard rate that is 3 x 295 MB/s between the sites. Its window was 5.3 MiB, which over 30 ms allows
177 MB/s of a log that grows by 220 MB/s.

## Confirmation

| Option | Result |
|---|---|
| Witnesses hash each message | Rejected on paper: a fifth of a core on the thread that also feeds the engine |
| Witnesses stream every header | Rejected on paper: a new message, and each witness still reads the whole log |
| **A witness gets a subscription of one byte, at the newest batch that the source has sent** | No new message. The replica now cuts a durable stream's first message at its limit |

The header's digest covers the prefix, and the writer already verified the chain. It now verifies a whole write before it stores any of it. The first batch after each start is
compared in full, so a failure there shows another history and ends the standby, and a failure elsewhere shows a lying source.

## Changing the source

A liar can also be slow. Reaching the others' durable index within a timeout is no usable rule alone: during a catch-up every source misses it, and each change discards a window.
So a source also passes by delivering 1.25 s of log time per second, which reduces the lag. The timeout doubles at each miss, and a new stream's window starts at 256 KiB,
because on a slow link the abandoned window delays its successor.

The window is now 2/3 of the 16 MiB ring instead of 1/3. The lower share allowed for small messages, and a durable stream with a backlog has none.

## Measurements

`bench/storage/measure_standby.py`: 1.5M orders/s, tmpfs, 24 vCPUs reserved on a shared machine, and a proxy that adds 30 ms. The proxy ends TCP on loopback, so
these runs do not include TCP's own window.

| Code | Lag in s: median, maximum | MB sent by each replica | MB of log |
|---|---|---|---|
| Before, 4 s | 0.96, 2.44 and growing | 691, 690, 691 | 902 |
| After, 5 s | 0.40, 0.60 | 0, 0, 1481 | 1110 |
| After, 4 s, with the source frozen after 2 s | 0.54, 1.30 | 560, 510, 0 | 896 |
