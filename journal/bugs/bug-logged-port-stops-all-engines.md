# `replace-node` logged a port that stopped all engines

**Found by.** An independent test of sites, by a model (reproduction `logged_port_stops_all_engines`).

**Symptom.** With port 65533, every engine and output reader exited with 2 at its next start.

**Cause.** The replica's port plus `engine_port_offset` was not checked. Nor was the host name, also in `add-spare`.

**Fix.** One function checks each address before it is logged.

**Tests.** `test_unusable_address_is_not_logged` in `test_membership_commands.py`.
