# `recover` took the directories of `init` for intact replicas

- **Found by:** an independent test of recovery, by a model.
- **Symptom:** It kept 0 entries and reported no loss.
- **Cause:** `init --hosts` leaves genesis records behind.
- **Fix:** With several hosts, a replica at epoch 0 counts as not collected.
- **Tests:** `test_recover_refuses_the_directory_in_which_init_wrote_the_bundles`.
