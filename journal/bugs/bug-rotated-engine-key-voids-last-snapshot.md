# A rotated engine key made the last snapshot unusable

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** After the rotation of the engines' keys, the loss of two disks and `recover`, two engines stayed
at index 0 although the third had an intact snapshot.

**Cause.** Its certificate had signatures of retired keys, and a new one needed two peers with the snapshot.

**Fix.** An engine votes for every stored snapshot. When a stored certificate becomes invalid, it stores
a new one with its own vote and a peer's.

**Tests.** `SnapshotTest.CertificatesAreRenewedAfterEveryKeyIsReplaced`.
