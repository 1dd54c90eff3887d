# A test counted the catch-up's bytes as the backfill's

**Found by.** `test_wiped_replica_receives_its_table_and_segments_once` on a loaded host: the link carried 12.9 MB for 6.1 MB of segments, where 10.7 MB are allowed.

**Cause.** The test's. It assumed that the catch-up ends with the backfill's first range, which holds only 0.5 MB. In two of three further runs the catch-up ended later, and the link carried
10.9 and 13.7 MB. In the third it carried 8.9 MB.

**Fix.** The measurement starts with the first range that ends after the catch-up. The log is half as large again, so that more than 4 MB remain. The limit is unchanged, and the ratio is 1.08 against 1.25.

**Measured beside it.** On 20 Mbit/s, a catch-up of 1.8 MB took 6.4 MB of the link, which is 2.5 times its size with the link's overhead. It fetches from both peers by design, which explains twice its size.
