# A queued login's timeout rejected the logins behind it

**Found by.** An independent test of the fixes, by a model.

**Symptom.** The second of three pipelined connections timed out while the first drained. The third was rejected at once, and
its orders were dropped.

**Cause.** A login waited only for the latest earlier connection.

**Fix.** When that connection ends, the login looks for the latest remaining one.

**Test.** `test_login_keeps_waiting_after_its_predecessor_times_out`.
