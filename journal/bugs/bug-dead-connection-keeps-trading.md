# A reset gateway connection kept trading

**Found by.** An independent test of connectors, by a model.

**Symptom.** A rate-limited firm's socket was reset with 4,000 orders unread. After 20 s they were still
committing, and no resting order was canceled.

**Cause.** An active connection noticed its end only through `recv()`, after all buffered packets.

**Fix.** A hang-up closes the connection in every state. Cost: its unread orders are dropped.

**Tests.** `test_closed_socket_drops_its_backlog`.
