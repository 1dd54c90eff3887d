# A mislabeled echo hid a correct follower's echo of a batch

**Symptom.** A lying follower could delay an echoed batch until the other follower repeated its echo, one or two timeouts later. Meanwhile the
leader had only the liar's echoes of the orders, so its delay monitor attributed the wait to the correct follower. I found it by reading the code, and
reproduced the delay in the simulator.

**Cause.** The leader found a version by session, sequence and digest alone. If the liar first echoed a batch's digest as that of a single order, the
correct follower's echo found that version, which had the wrong form, and was discarded. `false-batch-echoes` missed it, because it sends the true form first.

**Fix.** The form is part of a version's identity, in every lookup. A batch's version no longer turns into a held order either.

**Test.** `Batches.MislabeledEchoHidesNoEchoOfTheOtherFollower`, and the mutation `batch_echo_joins_a_single_version`.
