# An abandoned login with a large backlog ended the user's later session

**Found by.** An independent test of the fixes, by a model.

**Symptom.** A user sent a login and 10,000 orders to a paused gateway, closed its socket and logged in elsewhere. The first
gateway resumed, and superseded the live session.

**Cause.** The gateway probed a socket only after its FIN, which waited in the client's kernel behind the backlog.

**Fix.** A login with 32 KiB or more behind it also waits until its socket has acknowledged a Debug packet.

**Cost.** One round trip and a delayed acknowledgment for such a login. A half-closed socket with such a backlog counts as open.

**Test.** `test_login_with_a_backlog_supersedes_only_from_an_open_socket`.

**Since 0.4.** [The log decides](../gateway-sessions.md), and this mechanism and its tests are replaced.
