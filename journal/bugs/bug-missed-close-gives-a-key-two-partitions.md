# A partition that missed a close kept its moved keys

**Symptom.** A partition was down during `close-day`, and returned without a halt. It still accepted a key that another partition had taken at that close, so one symbol had two books.

**Cause.** The map gives a key one partition on each day, but two partitions can be on different days. Only the manual asked for a halt.

**Fix.** While a move is pending, a market's `close-day` requires that all partitions answer and are halted, and its `resume` that all answer and are on one day.
Refusing only a close with a partition down was not enough: the command can be killed between two partitions.

**Test.** `test_partition_that_misses_the_close_of_a_move_stays_halted`.
