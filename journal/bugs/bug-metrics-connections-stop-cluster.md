# Metrics connections stopped the cluster

**Found by.** An independent test of links, by a model.

**Symptom.** Behind two slow requests, further connections used all descriptors of each replica, which then
could not open a segment.

**Cause.** cpp-httplib accepts into an unbounded queue, and its timeout applies to each read.

**Fix.** One thread serves at most 32 connections without blocking, each for at most 10 s. A new connection
evicts the oldest of the address with the most. `SourceTable` holds that rule for handshakes too.

**Tests.** `test_slow_metrics_connections_hold_few_descriptors` in `tests/cluster/test_exhaustion.py`.
