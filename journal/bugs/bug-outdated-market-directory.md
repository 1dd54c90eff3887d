# A directory from before `add-partition` reported a suspension as complete

**Found by.** An independent test, by a model, with a copy of an operator's directory.

**Symptom.** From that copy, `suspend-firm` and `halt` printed `"complete":true` and missed the added partition. `move-keys` took a key
from that partition without telling it, so the key had two partitions after the close.

**Cause.** Only the directory said how many partitions a market has.

**Fix.** Every partition logs the routing table, and a registry answer now has the number of partitions that the table names. If the directory has fewer,
`move-keys`, `add-partition` and the changes of keys and passwords are refused. The other commands take effect in the known partitions and then fail, so that an emergency
halt is not delayed.

**Left open at first.** An added partition is unknown to the others until a key is moved to it, and `status` does not compare the counts.

**Test.** `test_a_directory_without_an_added_partition_is_out_of_date`.

**Fixed since.** The log records each addition, and `status` compares the counts: `test_a_directory_of_a_cluster_that_became_a_market_is_out_of_date`.
