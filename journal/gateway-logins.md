# Logging in 10,000 users

**Problem.** 10,000 users of one gateway took 17.2 s to log in, and the target is 10 s. Eight login threads were busy for only 1.4 to 2 cores in all.

## Passwords

A profile of the login threads had 43% in libsodium and 54% in the kernel. libsodium maps, fills and unmaps 4 MiB for each hash, and an unmapping
waits for every other thread's filling. A program that only verifies one hash shows it, in verifications per second on 8 cores of a Xeon virtual machine:

| Option | 1 thread | 8 threads | Verdict |
|---|---|---|---|
| libsodium, 4 MiB and one pass | 436 | 554 | The gateway's rate, so the lookups were not the limit |
| libsodium, 512 KiB and eight passes | 1,009 | 3,980 | It weakens new hashes, leaves old ones slow, and lets the time tell an old user from an unknown one |
| **libargon2, the same hashes** | 272 | 2,114 | Chosen. It takes its memory from `malloc`, which reuses it. It costs a dependency |

Each unmapping also interrupted the workers' cores to flush their TLBs. 600 users now log in within 0.61 to 0.80 s, against 1.39 to 2.23 s.

## Lookups

A replica ignores a query while its own vote is pending, and the gateway repeated it only after 20 ms, during which all other lookups waited. The repeats now
start after 1 ms and double. I found that in the code, and did not time it by itself.

## The result

On 28 cores with seven login threads, 4,000 users logged in within 3.19, 3.07 and 3.01 s, which extrapolates to 7.7 s for 10,000. The hashes keep six cores busy, at 4.8 ms each. The next limits
are the signatures: 0.2 ms per login on each engine's output thread, and 0.3 ms on an output thread of the gateway. With one lane, four workers and four generator threads, these
users then had 1.49M of 1.5M orders/s answered, with a p50 of 8.5 ms and a p90 of 135 ms. The [model of the TCP ends](commit-to-firm.md#the-limit) predicts a cycle of milliseconds there.

## 10,000 users

`bench` gave no result for 10,000 users within 60 s. It had not reached their logins, and could not have completed them.

| Cause | Rejected | Chosen |
|---|---|---|
| Each command made every lane scan 80,000 session slots for expired sessions | | Only a day's close does |
| The ordering thread and the engines copied two map nodes per user at each command | Maps that share their unchanged parts: a container of our own | Flat maps, whose copy is one `memcpy` each |
| A session kept its firm's key file open, for the lock on its number. With its socket, 10,000 users exceeded the limit of 20,000 descriptors | No lock for a gateway's sessions: a `Client` on its host would then wait 1 s for each used number | The lock belongs to the open file description, so a mapping of one page keeps it |

A command still costs each lane about 0.4 ms with 10,000 firms, because it resets the voted cursors of all slots.
