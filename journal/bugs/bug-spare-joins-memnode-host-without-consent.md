# `add-spare` put a replica on a memory node's host

**Found by.** An independent test of sites, by a model (reproduction `spare_joins_memnode_host_without_consent`).

**Symptom.** After the promotion, one host could fork the log, although nobody had accepted that.

**Cause.** `add-spare` lacked the check of the other commands.

**Fix.** It has that check, and `--colocate-memnodes`.

**Tests.** `test_spare_shares_a_host_with_a_memory_node_only_with_consent` in `test_membership_commands.py`.
