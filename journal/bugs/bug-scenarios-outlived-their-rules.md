# Six liveness scenarios passed without their rules

**Finder.** A review by another model, which ran 114 mutations of the liveness scenarios after the failure timeout became shorter.

**Symptom.** Six mutations were not caught. The product was correct in each case.

| Mutation | Cause | Fix |
|---|---|---|
| `ended_stall_adds_no_debt` | The stall of 9 ms now outlasted the timeout | The test sets a floor of 10 ms |
| `overload_of_one_peer_counts` | Overload no longer lengthens a stall | A new test delays orders while commits continue |
| `sleep_counts_as_load` | The test read `Pong`, which no longer reports a saturated lane, so it could not fail | It reads the lanes' reports |
| `full_buffers_replace_each_other` | Back pressure defers that timer anyway | A new test fills the buffer of a pair without a replacement |
| `slow_links_are_no_back_pressure` | At 700 ns per byte, the view survived without the rule | The test also runs at 2,200 ns per byte |
| `full_timeout_for_new_pairs` | Two full timeouts fit into the limit of 25 ms | The mutation names the test with the limit of 10 ms |

**Open.** `SaturationKeepsTheView` holds only for some bandwidths. With three seeds on both pair paths, the view changed in 6 of 6 runs at 400 ns per byte,
in 1 at 700 ns, and in none at 900, 1,200, 1,600 and 2,200 ns.
