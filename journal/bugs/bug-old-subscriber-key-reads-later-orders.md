# A rotated subscriber key read later orders

**Found by.** An independent test of operations, by a model.

**Symptom.** A replica that resumed after a pause sent thousands of later orders to the old key.

**Cause.** Only the control thread closed void links.

**Fix.** `SubscriberStream` checks the registry between reading and sending. Cost: one atomic load per
message.

**Tests.** `test_rotated_key_reads_no_later_order_from_paused_replica`. It stops only the control thread,
so it depends on no race, and it fails on 0.3.0.
