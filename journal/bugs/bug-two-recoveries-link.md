# Hosts of two recoveries with one generation could link

- **Found by:** A reading of the code, by a model.
- **Symptom:** A host that imported only the first of two recoveries linked to the others, and its readers got the wrong
  first void index.
- **Cause:** The handshake compared only the number of the generation.
- **Fix:** The hello also has the generation's first index, or part of the kept log's digest after a disputed recovery.
  It uses padding that 0.3.0 sends as zeros and ignores, so the releases still link.
- **Cost:** 0.3.0 refuses the `cluster.toml` of a disputed recovery.
- **Test:** `test_links_refuse_the_config_of_a_replaced_recovery` in `tests/cluster/test_recovery_safety.py`.
