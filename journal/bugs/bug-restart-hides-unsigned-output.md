# `wait-healthy` passed before a restarted engine had its votes

**Found by.** A lead from an independent test, by a model. A script reproduced it.

**Symptom.** A wiped engine was killed after it had fetched 200 segments. After its restart, `wait-healthy` passed with votes for 167.
If the next host is then wiped and the third is faulty, the other 33 have one copy that no engine may fetch.

**Cause.** The list of fetched segments that await a vote was only in memory.

**Fix.** A start adds each stored segment that lacks a peer's vote to that peer's list.

**Cost.** A start reads each `.votes` file twice, and is `lagging` in `status` for 10 ms per unsigned segment, or 2 s if a faulty peer does not answer.

**Tests.** `FaultyOutputPeerTest.ARestartedEngineLagsUntilItHasRequestedMissingVotes`.
