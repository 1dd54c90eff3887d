# A successor cluster lacked changed keys

- **Found by:** An independent test of recovery, by a model. A test of the operator's tools found the standby's exit.
- **Symptom:** Added firms and rotated keys could not connect after a failover. The 65th added firm stopped the standby.
- **Cause:** Both used only the standby's `cluster.toml`.
- **Fix:** `init` applies the log's keys. The copy's session table has room for all 65,536 firms, which costs memory and
  a longer scan per checkpoint.
- **Test:** `test_a_successor_has_the_keys_of_its_log` in `tests/cluster/test_standby_state.py`.
