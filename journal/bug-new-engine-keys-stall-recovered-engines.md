# New engine keys after a recovery stalled the engines

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** Two hosts lost their disks and keys. After `recover` and `rotate-key`, their engines never restored a
snapshot.

**Cause.** Each surviving certificate had one signature of a retired key, and its renewal needed a second engine with
the snapshot.

**Fix.** One current signature suffices if the snapshot precedes a recovery, this engine has never had one and cannot
read the log, and the third engine is reachable and has none. No second source exists then. Accepting the retired key
would prove nothing, because it may be stolen.

**Cost.** In that state the surviving engine is trusted.

**Tests.** `test_engines_with_new_keys_restore_the_snapshot_of_the_recovered_host`.
