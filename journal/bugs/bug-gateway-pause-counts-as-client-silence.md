# A gateway's pause counted as its clients' silence

**Found by.** An independent test of connectors, by a model.

**Symptom.** After a pause above the idle timeout, all but 64 clients were disconnected although they had sent
heartbeats.

**Cause.** The timers ran after one batch of 64 socket events.

**Fix.** A pass that runs the timers first reads all socket events.

**Tests.** `test_paused_gateway_keeps_clients_that_sent_heartbeats`.
