# A failover undid a trade that 0.3.0 had delivered

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** On a cluster that went from 0.2.0 through 0.3.0, the successor's output lacked an execution.

**Cause.** The successor's engines have only the log, which did not have the last legacy index.

**Fix.** `close-day` stores the index that two engines report in the command's unused `key`, so the log's format
is unchanged. An engine without the index reads ahead to that entry.

**Open.** A copy that has only entries of 0.2.0 is the same whether or not 0.3.0 replayed it, so no rule can give
both outputs. Its engines use the rules of 0.2.0, and report that. With a later entry they [wait](bug-unknown-legacy-index-rewrites-output.md).

**Tests.** `test_failover_keeps_delivered_output`. Its case without a close is expected to fail.
