# A replaced host's engine restarted forever

**Found by.** An independent test of sites, by a model (reproduction `replaced_hosts_engine_restarts_forever`).

**Symptom.** It exited with 1 every second, so `up --restart` never ended.

**Cause.** Every wrong key gave that status, so that an engine restarts after `rotate-key`.

**Fix.** It exits with 2 if its directory has a key that `begin_replica` retired, and not the seat's new one.

**Tests.** `test_engine_of_a_replaced_host_is_not_restarted` in `test_spare_faults.py`.
