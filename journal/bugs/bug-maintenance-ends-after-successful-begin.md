# Maintenance ended after `begin-maintenance` had succeeded

**Found by.** An independent test of sites, by a model (reproduction `maintenance_ends_after_successful_begin`).

**Symptom.** A delayed `end-maintenance` committed afterwards, and a spare replaced a stopped host.

**Cause.** A command that found its state logged nothing, so the delayed request kept its command number. `remove-spare`, the replacements, `rotate-key engine-N`, `hand-over` and a repeated `add-firm` did the same.

**Fix.** Each of them logs an entry of its own. See [repeated commands](../repeated-operator-commands.md).

**Tests.** `test_command_without_an_effect_takes_a_command_number` in `test_membership_commands.py`.
