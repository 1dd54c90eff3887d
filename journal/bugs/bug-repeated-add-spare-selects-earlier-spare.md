# A repeated `add-spare` reported different spares in the partitions

**Found by.** An independent test, by a model, which killed the command at random times and repeated it.

**Symptom.** In a market on one machine, or with another spare on the same host, the repeat failed with "spare-0 exists with another key". Or it
printed `"complete":true` with different ids, and the new spare and its bundle lacked some partitions.

**Cause.** Any `spare.key.new` made the first spare of that host count as incomplete.

**Fix.** A spare is incomplete only if that file has its key.

**Test.** `test_an_interrupted_addition_of_a_spare_does_not_select_an_earlier_one`.
