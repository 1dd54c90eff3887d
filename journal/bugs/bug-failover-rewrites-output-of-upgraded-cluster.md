# A failover undid a trade that 0.3.0 had delivered

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** On a cluster that went from 0.2.0 through 0.3.0, the successor's output lacked an execution.

**Cause.** The successor's engines have only the log, which did not have the last legacy index.

**Fix.** `close-day` stores the index that two engines report in the command's unused `key`, so the log's format
is unchanged. An engine without the index reads ahead to that entry.

A copy without that entry does not show whether 0.3.0 replayed it, so its engines
[wait](bug-unconfirmed-legacy-index-rewrites-output.md).

**Tests.** `test_failover_keeps_delivered_output`.
