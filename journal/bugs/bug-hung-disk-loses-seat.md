# A host with a hung disk lost its seats

**Found by.** An independent test of sites, by a model (reproduction `hung_disk_loses_seat`).

**Symptom.** At any change of the membership, a spare replaced its running nodes.

**Cause.** The thread that answers the liveness queries synced the change.

**Fix.** Another thread writes it. After 0.2 s the agent continues from memory, as it does after a failed write.

**Tests.** `test_node_with_a_hung_disk_keeps_its_seat` in `test_spare_faults.py`.
