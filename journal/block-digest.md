# One digest per block

## Problem

A block's digest was the hash of its orders' digests. So each process that verifies the log made one SHA-256 call per order,
160 ns for 64 B, and the buffer stored 32 B beside each order of 85 B.

## Decision

A block's digest is one SHA-256 of its stored bytes, with a new domain byte. The byte of the batch header that held the mark of a
halt now states the form; it is 0 in formats 1 and 2.

| Option | Result |
|---|---|
| A new domain for the chain too | Not needed. The two kinds of block digest have different domains, so a position already fixes the form |
| Each block's byte count in the record | Rejected unbuilt. A verifier must walk the orders anyway, to validate them |
| No digest in the buffer | Rejected unbuilt. A start could check an uncommitted batch only against its parent, and could not tell damage from a discarded parent |
| **`DigestedBatch` holds a digest per block, or per order for the old form** | Chosen. Catch-up, backfill and the standby keep hashing on their threads and checking the chain on one, and an old buffer is read in place |

Its gain was not timed by itself. With it, `verify` read three logs of 10M orders of 64 B on tmpfs in 0.49 s, and of 15M in 0.58 s.
