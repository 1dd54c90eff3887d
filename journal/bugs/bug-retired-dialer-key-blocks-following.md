# A retired firm's key kept a reader from following the membership

**Found by.** An independent test of the connectors, by a model (reproduction `retired_dialer_key_blocks_following`).

**Symptom.** After `rotate-key` or `revoke-firm` of the firm with a reader's first stream, two rotations of engine keys ended all other firms' streams. A gateway then rejected every login.

**Cause.** The link to an engine outlives its dialer's key. The reader asked for membership changes with that key, the replicas refused it, and the check still counted. So the engines' new keys were final failures, and other objects of the process did not check either.

**Fix.** A reader checks with the key of a stream that is still active, chosen again each second. A check in which a replica refused the key and none answered counts only for the dialers with that key. At first it counted for nobody, and a process with only a retired key and two replaced replicas was never rejected (reproduction `refused_key_hangs`). Dialing again at the rotation was rejected: it would reopen every stream, and a reader whose first stream has closed never learns of the rotation.

**Tests.** `test_reader_follows_the_engines_after_its_first_firm_is_revoked`, `MembershipFollowerTest.CheckWithARefusedKeyCountsOnlyForThatKey`.
