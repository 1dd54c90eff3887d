# A gateway that was paused before a read disconnected a live client

**Found by.** An intermittent failure of `test_paused_gateway_keeps_clients_that_sent_heartbeats`.

**Symptom.** After the pause, a client that had sent heartbeats was disconnected for the idle timeout.

**Cause.** The interrupted pass read those heartbeats, but recorded the time of its own start, before the pause.

**Fix.** `InputConnection::run_step()` reads the clock after handling the input.

**Cost.** One clock read per step that makes progress.

**Tests.** `test_pause_before_a_read_is_not_idle_time`.
