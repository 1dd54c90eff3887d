# A rolling restart hides a silent gateway from `gateway-user`

**Found by.** An independent test of the fixes, by a model (reproduction `restart_hides_gateway`).

**Symptom.** A gateway lacked the rotated key or its network, and two replicas restarted. `gateway-user --remove` exited with 0, and a later order of that user was accepted.

**Cause.** The replicas keep the gateways' reports only in memory, for an hour, and two replicas without a report count as a confirmation.

**Fix.** None yet; no option below has been tried.

- Waiting for a gateway that one replica names lets a liar fail every change of a user, and does not survive the third restart.
- A file of names on each replica survives restarts, but not replacements or the hour.
- A logged list of gateways survives all three. It needs a new entry, and a command that removes a dead gateway from it.

**Tests.** `test_removal_waits_for_a_silent_gateway_after_a_rolling_restart` is an expected failure.
