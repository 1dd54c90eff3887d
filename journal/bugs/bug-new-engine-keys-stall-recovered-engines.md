# New engine keys after a recovery stalled the engines

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** Two hosts lost their disks and keys. After `recover` and `rotate-key`, their engines never restored a
snapshot.

**Cause.** Each surviving certificate had one signature of a retired key, and its renewal needed a second engine with
the snapshot.

**Left open in 0.3.** Accepting one signature in that state [let a liar choose the state](bug-snapshot-of-one-signer.md), and was
undone. The retired key may be stolen, and a wiped engine does not know it. An operator who trusts the surviving host
can copy its snapshot file. See [the limits](../inherent-limits.md#one-engines-files-prove-nothing).

**Tests.** `test_engines_with_new_keys_restore_the_snapshot_of_the_recovered_host` was expected to fail without the copy.

**Fixed in 0.4.** The log certifies snapshots, whatever keys have changed, and that test passes without the copy.
