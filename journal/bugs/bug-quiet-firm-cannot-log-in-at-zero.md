# A quiet firm could not log in at sequence 0

**Found by.** An independent test of connectors, by a model.

**Symptom.** Login Rejected on a healthy cluster, after retention had deleted the firm's last message.

**Cause.** Sequence 0 always meant that message.

**Fix.** The login then starts at the next message.

**Tests.** `test_login_at_zero_succeeds_without_a_retained_message`.
