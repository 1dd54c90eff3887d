# A killed `add-spare` left a market's spare without a bundle

**Found by.** An independent test of markets, by a model (reproduction `break3_market_add_spare_killed_before_bundle`).

**Symptom.** The command was killed after every partition had saved the spare's key. Its repeat exited with 2, because the address was in use.

**Cause.** The command reused an id only while a partition lacked the key, although the bundle is the last step.

**Fix.** It reuses the id of the [recorded request](bug-repeated-spare-addition-splits-market.md), or of a spare with the same address and role.

**Tests.** `test_an_addition_that_is_killed_before_its_bundle_can_be_repeated` in `tests/cluster/test_market_spare_addition.py`.
