# `preflight` crashed on a spare's host

**Found by.** An independent test of sites, by a model (reproduction `preflight_crashes_on_spare`).

**Symptom.** SIGSEGV, with no output.

**Cause.** It read the first of no local nodes.

**Fix.** It checks the configuration in which each local spare has taken a seat with each of its roles.

**Tests.** `test_preflight_checks_the_nodes_that_a_spare_may_run` in `test_membership_commands.py`.
