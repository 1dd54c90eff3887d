# `order_driver` could not start after `accept-build`

**Symptom.** On a cluster whose firms had output, `order_driver` exited with `does not continue output generation 0`, at every start.

**Cause.** It followed the documented way to start at the end of the output, which gave the cluster generation but no `previous_index`. The engines then assume
that the reader holds a void message.

**Fix.** It passes `previous_index = 0`, as `tail` and the publisher do, and so does the documented procedure.

**Test.** `test_trading_and_a_new_session_follow_accept_build`.
