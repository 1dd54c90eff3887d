# The test of three replaced hosts needed five snapshots per second

**Found by.** A run of all cluster tests at a load average of 250.

**Symptom.** `test_every_host_is_replaced_while_the_same_firms_trade` timed out in `wait-healthy`, with all engines `lagging`.

**Cause.** The test's. An engine waits before a snapshot while an earlier one awaits its syncs and the commit of a digest. The engines stored 3.4 per second,
and stood at multiples of the interval, 36,000 entries behind. On two busy cores, the builds before and after the change of the output's lease both stored 8.2 per second.

**Open.** One snapshot per second made it pass there, but that is a lighter workload, so the test is unchanged. It has failed only at that load.
