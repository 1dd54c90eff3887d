# A changed user kept two connections

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** After `gateway-user` changed its session number, a user's login left its earlier connection
trading.

**Cause.** Earlier connections were found only by session number.

**Fix.** A login also ends the gateway's connections of the same name, and waits for their sessions to close.

**Tests.** `test_login_ends_the_connection_with_the_previous_session_number`.
