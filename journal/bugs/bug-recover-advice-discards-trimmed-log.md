# The advice of `recover` discarded a trimmed log

- **Found by:** an independent test of recovery, by a model.
- **Symptom:** Removing the checkpoints directory, as advised, kept 0 entries.
- **Cause:** A trimmed log needs a session table.
- **Fix:** `--truncate-at-damage` sets aside only what follows the damage, and is advised only if a table precedes it.
- **Tests:** `test_advice_of_recover_keeps_a_trimmed_log_up_to_the_damage`.
