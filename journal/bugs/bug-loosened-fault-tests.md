# Fault tests were weaker than the promises that they check

**Found by.** A review of the history, by a model.

**Symptom.** In the campaign under load, no wiped replica fetched the whole log, and no liar was wiped and restarted. The tests of "no
refusal" and "no view change" ran only with a grace period of 30 s, and those of faulty firms with a failure timeout of 1 s.

**Cause.** `968f45d` shortened the campaign's cases to bound their memory. The cluster tests must pass on loaded hosts.

**Fix.** Every liar again joins, is wiped and restarts under load, with retention. Two cases wipe a replica without retention. A case
fails if its files exceed 24 GB. The cluster tests keep their timeouts, and `make campaign` repeats their bodies with the defaults.

**Tests.** `load_campaign.py` and `default_settings_campaign.py`.

## Review of the tests changed since `2625519`

By a model that wrote none of those changes.

| Change | As strict? |
|---|---|
| `check_vote`: membership, a once-stored batch, and ancestry of a lower `Prepared` | Stricter. The one new excuse, a conflicting synced commit, applies only on disk and to a batch that was synced |
| `check_support` excused a `Certify` by a retraction | No: a view's start is never retracted. Restored |
| The mutation of `kMinMeasurementsPerTrial` was removed | No. It is back, with `FetchSourceTest` |
| `OrderingThreadContinuesWhileASyncHangs` blocked only the first of two `fdatasync` calls | No. It now blocks each |
| `FirmLimitsTest` passes a commit count, not a cursor | No: no unit test covered a new generation. `CommitCountContinuesInTheNextGeneration` does |
| `check_restored_archives` waited until peers had filled every replica's gaps | No: that hid an incomplete archive. Only a wiped replica may now fetch |
| `ShutdownRecordCarriesOnlyAConfirmedEpoch` now expects the unconfirmed epoch | Yes, for a changed rule. `ShutdownRecordOfAnUnconfirmedEpochIsOlderThanAWipedSuccessor` tests the property that it protected |
| `test_a_lost_spare_fires` and the health test replace the buffer instead of removing it | Yes: the same alerts. A removed buffer is now restored, which has its own test |
| Two recovery tests of `OperatorTest` add a certificate and a view record | Yes: the same assertions. `UncertifiedTableStaysWithTheSource` and `ForgedVoteTest` cover unproven claims |
| `test_void_addition_is_repeated_with_its_id` always passes the public key | Yes: reuse of the id without the key was a bug, which the test now excludes |
| Archived segments are compared by the first fields of their names | Yes: the same bytes and number |
| A successor's generation is only greater | Yes: its predecessor is checked exactly |
