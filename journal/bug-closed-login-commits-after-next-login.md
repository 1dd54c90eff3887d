# A closed login's orders committed after the user's next session

**Found by.** An independent test of the fixes, by a model.

**Symptom.** A client sent a login, orders and a Logout Request to a paused gateway, closed the socket, and then had a session at another
gateway. The orders committed when the first gateway resumed.

**Cause.** The gateway could not date the other session, and a FIN is also the ordinary end of a batch.

**Fix.** The replicas report the age of the slot's previous open. A login whose FIN has arrived is rejected if that open was another
process's and two replicas date it after the request's arrival.

**Cost.** None beyond [the query](bug-waiting-login-trades-in-next-day.md). Any open counts as a session, even that of a login which the other gateway then rejected.

**Open.** Without that proof the orders commit as before: if the open follows the socket's latest input by under about 30 ms, or if one of the first
two replicas to answer has restarted since or lies.

**Test.** `test_ended_login_submits_no_order_after_a_later_session`.
