# A login beyond the end of a closed day was accepted

**Found by.** An independent test of connectors, by a model.

**Symptom.** A login waited for sequence 5 of a day with two messages, and the day closed. It got Login Accepted at 5, and End of Session.

**Cause.** The wait compared the request with the firm's last sequence, which also counts the next day's messages.

**Fix.** The login checks the day's end for as long as it waits.

**Test.** `test_next_days_messages_do_not_satisfy_a_login_beyond_the_end`.
