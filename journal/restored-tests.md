# Tests that had become weaker

Earlier changes had loosened some tests to make them pass. A reader who had written none of those changes went through them, and through each removed line of `tests/` and `spec/cases.toml` since 0.4.0.

## Restored

| What was lost | Now |
|---|---|
| Bounds in multiples of 10 ms, although the failure timeout had fallen | They use the replica's own timeout, about 7 ms. Two scenarios also run at the lowest floor, about 4 ms. See below |
| The mutation `overload_lengthens_every_wait` | The runner had compiled only the files beside the mutated header, and the callers are in another directory. It now compiles the header's library. `SaturationDoesNotExtendTheWaitOfOneCensoredFirm` catches it |
| `slow_blocks_are_no_evidence` | `DelayedBlocksOfTheOnlyFirmEndTheFullView`: 18 ms with the condition, and 29 to 40 ms without |
| `scans_ignore_the_links_queue` | `NoReplicaTellsAClientWithAQueuedLinkToSign`: no notice with the condition, and 53 to 87 without |
| `hash_blocks_of_an_earlier_run` | The runner also reads stderr. Seed 14 catches it |
| `replace_without_memory_nodes` removed two guards at once | It removes one, and its scenario also counts suspicions. The other guard has its own mutation |
| The resumption tests' retry had no timeout | It has the harness's |
| No check of back pressure on the network | `test_client_per_firm` has it unless an order took 20 ms. In `test_flush_sends_a_whole_burst`, each burst that commits within 10 ms must double the next |
| `CommitBounds` tried up to five seeds for its precondition | It stalls the follower's syncs after its vote. Seeds 1 to 40 reach the precondition |
| A market's lost host at 200 orders/s | `spare_campaign.py` has the former 2,000 |
| No engine upgrade under the sanitizers | That test reads the output with `slotlog tail`, and is a smoke test again |
| The fuzzer of starts accepted any refusal that names the manifest | Only if its input altered both copies |
| `promote` without the operator's key, which used to be refused | It succeeds, and the late partition still starts halted |
| The refusal to export beside an unsaved buffer | An export now saves a buffer that continues the disk. The test has one that does not |
| `LimitEndsOnAPathThatHasBecomeSlower` | Two samples are what starts a limit. It now also asserts that one has started |

The repair's test already had its cycle of five losses in seven again.

I expected every bound to scale with the timeout. Two do not. A leader that delays one firm's cuts is replaced after 22 ms at a timeout of 7.2 ms, and after 24 ms at 4.1 ms, because the score's
limit there is 256 round trips. Its bound fell from 30 to 25 ms. With the default floor, a quiet firm's longest wait is 4.4 timeouts, because pauses extend the limit by 5 ms. It keeps 40 ms there, and has four timeouts at the lowest floor.

## Left as they are

| Change | Why it is as strict |
|---|---|
| The alert tests repeat a scrape for 15 s | That is the shortest `for` of the rules. A counter's increase stays in the next scrape, and the one immediate gauge fails at once |
| Two helpers of `test_verify.py` pass `--partial` | Without it `verify` exits with 1 for the deleted shutdown records, so the check of the exit code could not fail |
| The campaigns wait for any line of an engine with the last index | It is only a wait. The checker reads every line |
| `OutputLeasePolicyTest` was replaced | The lease now outlasts a stall. The new tests fix both its start and its end to one step |
| The simulator records no probe as a heartbeat | The replica of 0.4.0 did not count one either |
| `RepeatedDerivedCommand` no longer sends the liar's tick request | The replica must now send it itself, within the former 5 s |
| `test_a_gateway_user_has_one_password` stops partition 1, not 0 | Partition 0 now decides. `test_market_users.py` stops that one |
| Three variants of `routing.pml` were deleted | They varied steps of the former procedure. The new one has 13 variants, against 8 |
| Tests that expected a changed gateway user to stay connected | That was the bug |

## Not restored

- No test forces a login to replace the connection of a user that has moved. The gateway's query for changes now comes first, also after a pause of the gateway.
  `test_user_that_was_moved_during_a_pause_of_the_gateway_has_one_connection` accepts either cause, and requires the old session's close before the new one's open.
- [The test of three replaced hosts](bugs/bug-replacement-test-outruns-snapshots.md) still needs five snapshots per second.
