# Public streams, MoldUDP64 and signed output

## The problem

An engine could write only to a firm, every reader needed a key that can trade, all users of a firm shared one sequence, and an extract had no trades.

## One name for all output

Storage, certificates, fetching and the readers were keyed by a 32-bit firm id. The unused values now name a session number's output and public streams, so none of them gained a mechanism.

| Option for a stream's id | Result |
|---|---|
| The name in 64 bits | 12 characters, and a wider field in every table and record |
| A number in order of first use | An offline reader needs a snapshot to resolve a name |
| 31 bits of the name's hash, with a declared list | Chosen. The list detects collisions at the start, and lets engines reject an unknown name |

A session number's message is stored twice, because filtering the firm's output cannot find a sequence without a scan. The cost to the example's throughput was not measured.

The example starts ITCH and Replace Order with its other rules of 0.4, at the log's first engine record. With `set-rules`, a new cluster would have had no feed until an operator's command.

## A read-only key

The hosts of a publisher and of a drop-copy gateway face outsiders, and needed a key that reads all orders or can trade.

| Option | Result |
|---|---|
| A suspended firm's key | Built first, and deleted. One `resume-firm` lets it trade, and it does nothing for drop copies |
| A flag on a subscriber | Every place that admits a subscriber (log, tables, engine files, extracts) needs a check, and a forgotten one leaks. A replica that lacks the entry would too |
| **The role `reader`** | Every listener refuses a role that it does not name. Replicas give it only the membership and the routing map |

| Option for a drop copy | Result |
|---|---|
| `gateway-0` reads each firm that has a drop-copy user | All gateways share that key, so each would read firms that it does not serve |
| Commands that grant and revoke a firm | `add-partition` must copy them, and a grant can outlive its user |
| **The drop-copy user names its reader** | No new command, and the engines end a stream with its user |

**Wrong guess:** that engines know the gateway users. Their registry omits them, and adding them would change the certified digest of a replayed snapshot. So the grants are a section of their own, which is absent without a reader.

## The publisher

The history holds finished message blocks, so a packet is a header and one slice, for the feed and for a request alike. Requests are answered from memory only, so consumers cannot load an engine.

`bench/cluster/measure_market_data.py`, on a shared 32-vCPU virtual machine, with an `-O2` build without LTO, shared memory to the engines and UDP over loopback. Every message was checked.

| Build | Load average | Offered, M/s | Carried, M/s | Added p50, us | Added p99, us |
|---|---|---|---|---|---|
| First | 53 | 3 | 2.60 | 122,708 | 230,034 |
| First | 53 | 0.3 | 0.30 | 25.2 | 3,514 |
| First, under `perf` | Not recorded | 3 | 1.58 | 917,590 | 1,691,653 |
| Runs of equal messages | 22 | 3 | 3.01 | 1,328 | 6,792 |
| The same | 18 | 3 | 3.00, 3.01 | 1,430, 1,414 | 4,106, 2,669 |
| The same | 18 | 0.3 | 0.30 | 5.5 | 25.6 |
| The same, beside other tests; the last under `perf` | Not recorded | 1, 2, 3 | 1.00, 2.00, 2.90 | 54.5, 9,645, 114,444 | 2,962, 52,311, 164,999 |

The two builds did not alternate, and the load differed, so these rows do not isolate the gain. In the profile, comparing buffered messages one by one had 21% of the publisher's time, and comparing runs has 7%.

These builds met the target of 30 us at 0.3M/s, and missed it at 3M/s. There the thread was saturated: 44% was the kernel, mostly UDP, and about 17% re-encoded three copies of each message
in `OutputStream`.

### A sender thread

With chunks [buffered in bulk](merged-stream.md#catching-up), a message cost the one thread 250 ns: 100 to send, 85 to read three copies, 30 in page faults of the history and 25 to append.
The limit was thus 4M/s, and a backlog shrank by only 1M/s. The runs below offer 3M/s for 1.5 s on 24 cores of a Xeon virtual machine, of which other work took up to a fifth. The rows did not alternate.

| Variant | Carried, M/s | Added p50, us | Added p99, us |
|---|---|---|---|
| One thread, four lanes, 28 cores | 2.67, 2.60 | 24,552, 177,986 | 62,705, 340,872 |
| One thread, one lane, since the script has one firm | 2.88, 2.99 | 3,789, 34,375 | 91,564, 145,008 |
| A thread that sleeps between batches of at least eight packets | 3.01, 3.00, 2.99 | 604, 330, 521 | 3,280, 3,501, 6,261 |
| **Four packets wake it, and it then spins and takes every batch** | 3.01, 3.00, 3.00 | 43, 30, 17 | 3,795, 2,011, 871 |
| The same later | 3.00, 3.01, 3.00 | 22, 38, 22 | 2,019, 3,170, 1,185 |
| The same at 0.3M/s | 0.30 | 5.6 | 24 |

- **Wrong guess:** that the reader would keep up by itself between backlogs. A merged record costs it 180 ns, twice as much as one of a chunk.
- The thread has no queue. It sends slices of the history, and what arrives meanwhile forms the next batch, so packets fill up under load.
- Segmentation offload needs datagrams of equal size, and MoldUDP64 has no padding.

### Page faults of the history

The added median varied from 14 to 78 us. These runs offer 3M/s for 1 s, alternate within a row, and carried 3.0M/s each. Other work ran on the remaining of 32 cores, at a load average of 40 to 50.

| Variant | Cores | Added p50 without it, us | With it |
|---|---|---|---|
| None, for 1.5 s | 24 | 27, 25, 23 | |
| `--history 4MiB`, which reuses its pages, as any full history does | 24 | 59, 14 | 16, 12 |
| The same | 22 | 34, 78, 33, 23 | 23, 25, 20 |
| Chunks of one huge page | 22 | 15, 53, 36 | 45, 164, 152 |
| A third thread maps the next 4 MiB (`experiments/history_prefault`) | 22 | 43, 23, 28 | 76, 74, 22 |
| The same | 28 | 21, 21, 18 | 14, 15, 16 |

So the target of 30 us holds with 28 cores, and on fewer in every run with a full history. While the history grows, which takes 8 s at this rate, it was missed in 7 of 15 runs on 22 or 24 cores.
The third thread gains 5 us with an idle core and loses 50 without one, so it was not kept. Mapping the whole history at the start was not built: a market of 32 partitions would take 32 GiB at once.

- **Wrong guess:** that huge pages would remove the faults' cost. They were three times as slow.

### Another client

Nassau's `MoldUDP64Client`, built from its repository, joined in mid-session, filled the gap with 66 requests, and read 5,550 messages that equal `tail --stream`, and then End of Session.
At its commit `a60d6c5`, and with a publisher that had only a reader's key, it did the same with 116 requests and 10,757 messages.
Wireshark's dissector comments on End of Session as if it were a request.

## Output in an extract

| Option | Result |
|---|---|
| A path in the certified hash tree | It shows other firms' message counts, and ends at the last snapshot |
| The snapshot thread signs stored segments | The same end |
| The output thread signs through a cursor | Chosen. It hashes one block per 400 us, so answers are hardly delayed |

An engine finds the range by binary search, and signs only if it has seen the message before it, or knows that retention ended before the range.
