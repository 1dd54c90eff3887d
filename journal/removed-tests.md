# The tests that 0.4 removed or changed

**Problem.** A test of a promise must keep its limits, and a test of a deleted rule needs a replacement that is as strict. The largest deletions, from `6403a968` to `7822dfc7`,
had no review. A model that wrote none of them did that.

**Method.** A script listed the tests of `6403a968` whose names no longer exist (135 of 1,685), the assertions that left a remaining test, the lines that changed only
in a number, and the dropped parameters and mutations (19 of 284). The model read the removed gateway tests and those without an evident successor. It matched the others by name, which is weaker.
It did not compare the fixtures' code.

## What was missing

| Gap | Now |
|---|---|
| No test sent an unknown type, an invalid length, a second login or an empty order before a reset. Each must count as a Logout Request. That left with `test_pipelined_connections_drop_no_order` | `test_reset_behind_a_logout_drops_no_order` sends all of them. It fails if only a Logout Request counts |
| The mutation `unverified_own_seal` left when its check moved. With the new check removed, `InvalidSealOfALyingPredecessorIsNoDamage` still passed, although the replica entered a forged view | The test checks the view, and catches `unverified_register_seal` |
| `test_soak.py` ignored descriptor growth. Its six samples fall inside or outside a fault by chance, so their ratio cannot be deterministic | `test_descriptors_return_after_clients_and_restarts` counts after 14 restarts of a replica and an engine, each with a client and a login. It fails with a leak at every eighth `accept` |
| `test_memory_node_does_not_rejoin_with_outdated_replica_keys` asserted that the node does rejoin, because it now fetches the change | Renamed. `test_memory_node_does_not_rejoin_without_a_replica_key` has the old assertions |

## Removed with their mechanism

| Tests | Mechanism | What covers the promise |
|---|---|---|
| Gateway logins with pipelined orders, a backlog or a half-close; `test_gateway_login_queue.py` | [Input before Login Accepted rejects the login](gateway-sessions.md) | `test_gateway_early_input.py`, `test_login_behind_*` |
| Discarded orders in a halt, and their notices; halt queries | [The log's index decides a halt](days-and-halts-in-the-log.md) | `test_gateway_halt.py`, `test_closed_day_reports_discarded_orders_*` |
| A session's last day, time queries, trailing fields, and peers of the earlier release | The open names its day, and there is one wire version | `trading_days_test.cpp`, `OneLiarEndsNoDay`, `test_gateway_login_day.py` |
| Random epochs, bases and partial raises, in `overlapping_starts_test.cpp` and `restart_test.cpp` | [Claims](start-claims.md) | 14 new scenarios, `EachCounterIsGrantedOnce`, and five mutations of claims |
| `output_votes_test.cpp`, `output_history_test.cpp`, signatures in snapshot files, stored lists of damage, and the stored divergence index | [The log certifies the engines' files](certified-engine-files.md) | `engine_ledger_test.cpp`, `import_test.cpp`, `TwoWipedEngines*`, `APeerWithFalseFilesPreventsNoFetch`, `test_two_wiped_engines_with_new_keys_fetch_all_output` |
| Datagrams that a TLS stream repairs | [One data path](datagram-transport.md) | `datagram_path_test.cpp`, `path_choice_test.cpp` |
| Files judged by their change times, `archive-gaps`, and the order of format writes | [One manifest](node-manifest.md) | `ForeignSegmentWithTheSameSizeAndTimeIsRefused`, `RestartAfterAnExpiryOnAFullDiskFetchesTheGap`, `test_kill_at_each_file_operation` |
| Archives restored with `cp`, and `.void` files | [`slotlog restore`](archive-manifest.md) | `test_restore_*`, `test_a_start_refuses_a_copied_archive_file` |
| `exclusion_monitor_test.cpp` | [Logged membership](logged-membership.md) | `change_planner_test.cpp` |
| Table requests; bundles of orders; descriptors that a dialer sends | [One fetcher](one-fetcher.md); [batches](order-batches.md); the acceptor sends them | `BoundsTheWorkOfAFlood`; `*Batch*` in `lane_stage_test.cpp`; `DialerSendsNoDescriptor` |
| Gateway users in files; snapshots copied to a second site by hand | [Users in the log](gateway-users.md); [the standby copies them](failover-with-engine-files.md) | `test_gateway_users.py`; `test_engine_copies.py` |

## Changed with the behavior

The changelog has the behaviors that users see.

| Test | Before | Now |
|---|---|---|
| `test_equal_concurrent_*` | Concurrent `close-day` commands closed a day each | A repeat closes none: `test_named_day_is_closed_once` |
| `ASubscriberKeyCannotConnect` | The link was refused | A subscriber reads public streams: `RefusesAValidSignatureOfAKeyThatMayNotReadTheOutput` |
| `test_wiped_replica_gives_*_status_to_a_rotated_operator_key` | No status | Exactly the keys of a minimal status |
| `test_archives_are_read_and_verified_offline` | `verify` passed | It needs `--partial` within a day |
| `test_release_0_3_can_open_only_engines_that_it_has_replayed` | A downgrade of an engine | There is no downgrade |
| `test_old_host_cannot_return` | The replaced node ran, and was ignored | It exits. `test_liar_successor.py` and `memnode_fence_test.cpp` have a node that does not |

No remaining test has a higher time limit. `PeerThatAnswersSlowlyLosesItsTurn` allows 40 steps where it allowed 355. Most expected failures became ordinary tests.
