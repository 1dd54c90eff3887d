# A seat that a spare held could not be replaced

**Found by.** An independent test of sites, by a model (reproduction `spares_seat_cannot_be_replaced`).

**Symptom.** `replace-host` and `replace-node` exited with 2: the spare's address or key was "in use".

**Cause.** `KeyChange` validated a configuration in which only the key had changed, so the spare looked unused.

**Fix.** A node's key is validated only with its complete change.

**Tests.** `test_seats_of_a_spare_are_replaced` in `test_membership_commands.py`.
