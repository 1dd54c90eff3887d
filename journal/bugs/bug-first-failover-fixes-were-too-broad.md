# The first fixes of failover and recovery caused new bugs

- **Found by:** An independent test of those fixes, by a model. Release 0.4.0 also had the rotation after a promotion, and the last two.

| Reproduction | Symptom and cause | Fix | Test |
|---|---|---|---|
| `promote_accepts_uncopied_partition` | A partition lost all orders, because `promote` took a copy with only the standby's lock file for an empty log | Only the standby, with two current reports, starts an empty copy | `test_a_partition_that_the_standby_never_reached_is_not_an_empty_log` |
| `export_without_volume_destroys_buffer` | With the data volume unmounted, the export's shutdown of the storage reset the buffer, which had the only copy of five orders | It saves only a buffer that continues the files | `test_an_export_without_the_data_volume_keeps_the_buffer` |
| `repeated_rotation_restores_retired_key`, `rotation_after_promotion_restores_retired_key` | The repeat of an incomplete rotation took its key from `cluster.toml`, which had been reset to that of the late log. So it logged the retired key everywhere | The rotation's marker has the key | `test_a_repeated_rotation_keeps_its_key_across_a_recovery` |
| `add_firm_after_recover_adds_two` | `recover` listed the firm of an interrupted `add-firm`, so the repeat added another | It adopts the pending key, and marks the addition | `test_an_interrupted_addition_keeps_its_id_across_a_recovery` |
| `repeated_promote_ignores_ports_and_spares` | A repeat compared only the hosts | It compares every placement option | `test_a_repeat_with_other_hosts_fails` |
| `verify_export_accepts_disjoint_extracts` | An extract that ended with its log was exempt from the common range | Only `export` has that exemption | `test_the_extracts_of_a_market_are_of_one_firm_and_range` |
