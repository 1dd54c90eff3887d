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
