# A firm made replicas accuse each other with a resend's last day

**Found by.** An independent test of the fixes, by a model.

**Symptom.** A firm sent a valid resend to one replica, and a copy with another `last_day` to the others. Correct replicas
were accused of invalid messages, with up to 94 view changes in 10 s. No release has this bug.

**Cause.** `is_same_resend()` ignored that signed field, so a peer's valid copy shared the failed verification of the firm's.

**Fix.** It compares the field. No other code compares resends.

**Test.** `Administration.FirmCannotFrameAReplicaWithAnotherLastDay`.
