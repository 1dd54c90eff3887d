# Following the manual duplicated an order, or failed

**Found by.** Independent tests of the clients and of two sites, by a model, which followed the manual literally.

| Procedure | Symptom | Fix |
|---|---|---|
| Resuming after a crash | A stored order that `submit()` did not accept shared its sequence with the next one, and was resolved as committed. Resolutions that were not stored became unknown after 256 new orders | The steps say to erase or repeat that order, and to store results before new orders |
| The same after a recovery | A search of the log could match an order of a later session with the same generation | It ends at `first_void_index`, and the recovery has steps of its own |
| Starting at the end of the output | `previous_index = 0` raises `InputError` in Python, and means "unknown" in C | The recipe passes the output generation. `test_runbook_for_accepting_a_build` follows it |
| Resuming output | The example and the C and Python pages omitted the output generation, so valid messages counted as void after `accept-build` | They pass it |
| Reinstalling a host | With its bundle's `cluster.toml`, it never joined once both other hosts had been replaced | It takes a running host's file and `membership/`. `test_reinstall.py` follows that, and times out with the former step |
| Promotion and fail-back | The page omitted the gateway's keys, `--engine` on separate hosts, the old directories of the other hosts, and that spares start last | Added |

**Cause.** No test followed these steps. The programs are unchanged.

An independent test of the operator's tools, by a model, found the same in the changelog (reproduction `upgrade_leaves_spare_on_old_release`). Its steps named no spare, so an idle one kept the old wire version and took no seat.
They now stop and start the spares, within maintenance.
