# A login that was abandoned at a paused gateway submitted its orders

**Found by.** A review of the fixes, by a model.

**Symptom.** A user closed its socket, traded at another gateway and logged out. When the first gateway resumed, the old
orders committed.

**Cause.** The gateway took every FIN for a half-close.

**Fix.** It sends a Debug packet and opens the session only once TCP has acknowledged that. A closed socket answers with
a reset. A client that half-closes, or that sent a Logout Request, has not abandoned its orders: the same bytes could
have been delayed in the network.

**Cost.** A half-closed login waits for one acknowledgment. A proxy that acknowledges for a closed client defeats the
check.

**Tests.** `test_login_of_a_closed_socket_submits_no_order`.

**Since 0.4.** [The log decides](../gateway-sessions.md), and this mechanism and its tests are replaced.
