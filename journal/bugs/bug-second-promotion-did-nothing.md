# A site's second promotion could do nothing, and succeed

- **Found by:** A model that moved a cluster to the second site, back, and there again.
- **Symptom:** `promote` printed `already promoted from this copy` and exited with 0. It had created no node, and `--planned`
  had not fenced the running site. The copy had no entry after the first promotion, because no standby had continued it.
- **Cause:** Any generation at or above `promoted-generation` counted as that promotion's, in order to allow for recoveries.
  The `cluster.toml` of the other site's later promotion has such a generation too.
- **Fix:** The generation of `cluster.toml`, less the recoveries since its creation, must equal `promoted-generation`.
- **Test:** `test_a_site_is_promoted_again_from_the_copy_of_its_first_promotion` in `tests/cluster/test_promote.py`.
