# A gateway login that waited across `close-day` traded in the next day

**Found by.** An independent test of the gateway, by a model.

**Symptom.** A client sent a login with a blank session, orders and a Logout Request. Two engines were down, or the gateway was paused, across
`close-day`. The orders committed in the next day, whether or not the login was queued.

**Cause.** The blank session meant the day in which the engines answered.

**Fix.** It means the day in which the request arrived, which `TCP_INFO` dates. Once the session has opened, the gateway asks the replicas for
the day and the age of its start, and waits until two agree on the day at that time. This replaces the
[query to the engines](bug-queued-connection-trades-in-next-day.md). A delay of the query makes the close seem earlier. So a login gets the closed day only if
two replicas report that they committed the close after its arrival.

**Cost.** One more round trip and poll per login, about 12 ms on a busy host, with a query that a replica of 0.3.0 refuses. A login waits for engines that have not reached its day.
If only two replicas answer and date the close on different sides of the request, the login is rejected at its timeout.

**Left open in 0.3.** The kernel dates only a socket's latest input, so a login counts as new if the client sends more after the close while the gateway
is stalled. The connection's age is no substitute: a client may connect before the close and log in after it. The times are not
stored, so two replicas that have restarted since the close take it for an old one.

**Tests.** `test_gateway_login_day.py`, in which that case was expected to fail, and `SessionReportsTest`.

**Fixed in 0.4.** [The log decides](../gateway-sessions.md) the day. `test_login_at_a_paused_gateway_does_not_trade_in_the_next_day` shows it.
