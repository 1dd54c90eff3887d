# A repeated `add-spare` ignored its address and role

**Found by.** An independent review of the code, by a model (reproduction `repeated_add_spare_ignores_arguments`).

**Symptom.** It exited with 0, and gave the second host the key of the first request, which could take a memory node's seat.

**Cause.** Only the pending key was compared.

**Fix.** The logged address, role and id are compared. A difference is refused with both values.

**Tests.** `test_add_spare` in `test_killed_commands.py`.
