# A repeated `add-spare` gave one spare two addresses

**Found by.** An independent test of markets, by a model (reproduction `break3_market_add_spare_repeat_diverges`).

**Symptom.** After an addition had missed a partition, a repeat with another port logged that port there. No repeat could then succeed.

**Cause.** Only each partition compared the request with its spare, so a partition without the spare accepted any request.

**Fix.** The command records its id and request in `keys/spare-N.request` before any partition starts, and refuses other requests until it succeeds or
`remove-spare` cancels it. The `cluster.toml` files cannot replace that record: they lack what a killed run has logged, and `add-partition` omits spares on purpose.

**Tests.** `test_an_incomplete_addition_refuses_other_arguments` and `test_a_refused_or_removed_spare_blocks_no_addition` in `tests/cluster/test_market_spare_addition.py`.
