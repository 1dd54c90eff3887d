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
The read-only key is the subscriber's, which could already fetch every engine file. A key for public streams alone needs a new role, and was left out.
A publisher's host faces outsiders, so `market-data --firm` takes the key of a suspended firm, which has the same rights without a new role. The gateway key also decrypts password hashes.

The example starts ITCH and Replace Order with its other rules of 0.4, at the log's first engine record. With `set-rules`, a new cluster would have had no feed until an operator's command.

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

The target of 30 us holds at 0.3M/s, and is missed at 3M/s. There the thread is saturated: 44% is the kernel, mostly UDP, and about 17% re-encodes three copies of each message
in `OutputStream`. Segmentation offload, a separate sending thread, and buffering chunks as they arrive are untried.

Nassau's `MoldUDP64Client`, built from its repository, joined in mid-session, filled the gap with 66 requests, and read 5,550 messages that equal `tail --stream`, and then End of Session.
Wireshark's dissector comments on End of Session as if it were a request.

## Output in an extract

| Option | Result |
|---|---|
| A path in the certified hash tree | It shows other firms' message counts, and ends at the last snapshot |
| The snapshot thread signs stored segments | The same end |
| The output thread signs through a cursor | Chosen. It hashes one block per 400 us, so answers are hardly delayed |

An engine finds the range by binary search, and signs only if it has seen the message before it, or knows that retention ended before the range.
