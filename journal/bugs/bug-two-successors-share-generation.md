# Two failovers from one `cluster.toml` got the same generation

- **Found by:** An independent test of the fixes, by a model.
- **Symptom:** Two runs of `init --from-cluster` gave equal generations, so a reader could not distinguish their logs.
- **Cause:** The number was a function of the file alone.
- **Fix:** The number is a generation's only identity in files, signatures and the resumption points that programs
  store. So a command that cannot see the cluster's nodes must take a unique number: the time in microseconds, which
  also orders two successors. `predecessor_generations` lists the history, and nothing of any other number counts as
  kept. Adding 1 and storing a separate id was rejected, because existing readers would not store that id. A gateway's
  session name now depends on all digits of the number; two unrelated ones give equal names with a probability of 1 in
  6.5 million.
- **Cost:** The next generation's number is not consecutive after a failover, and 0.3.0 refuses its `cluster.toml`.
- **Test:** `test_two_successors_of_one_config_have_different_generations` in `tests/cluster/test_standby_state.py`.
