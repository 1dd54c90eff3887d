# The nodes of a killed `add-partition` wrote into the directory of its repeat

**Found by.** An independent test, by a model. An immediate repeat failed in 8 of 12 runs, mostly with "belongs to another cluster".

**Cause.** The nodes stop by themselves after their parent's death, which takes about a second, and write their last files by path. The repeat had
already replaced `partition-K.new`.

**Fix.** The repeat waits for the nodes' locks before it removes that directory.

**Test.** `test_add_partition_waits_for_the_nodes_of_a_killed_run`.
