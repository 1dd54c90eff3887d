# Review of the protocol, rule by rule

A model that wrote none of the code read `src/consensus`, `protocol`, `memnode`, `storage`, `config`, the
ring, the link handshake and ciphers, and the client's acknowledgments, at `c97c02f`. For each rule it looked for the
code that enforces it and for a test that fails without it, and asked what a liar, a faulty firm, a restart, a
wipe or an operator's edit can do there. It did not read the engine, the gateway, the datagram retransmission,
or the client's session set-up and subscribers.

## Findings

| Finding | Evidence | Outcome |
|---|---|---|
| **One liar could stop the log until a restart.** A replica signed its partner's offered view before verifying the offer. Invalid offers 2^32 views ahead raised its floor until its correct peer ignored its requests | Reproduced in a scenario. The adversary's jumps were too short or too long, and validly signed | An offer more than 256 views ahead is verified first. `InvalidRequestsLiftNoReplicaOutOfItsPeersRange` |
| **A setting could fork the log.** The depth limit followed `checkpoint_interval_bytes` | Known from [audit.md](audit.md) | Fixed in the cluster id; see below. `DepthLimitFollowsTheFirstBufferSizeAndNoLaterSetting` |
| **A key replacement and a liar could fork the log.** Only a handshake reread `cluster.toml`. A replica with no link to the new replica took a correct register's seal for a forgery, and ignored it | The refused signature was reproduced, the fork only argued | A failed verification rereads the file. `NewKeyIsValidWithoutAHandshake` |
| A reread that failed, or a copy that ended in the same clock tick, was never repeated | Reading | The version includes the size, and a failed read records none. `RereadsAFile*` |
| A liar could extend a retired key's checkpoints from a batch number to a log index | Known from audit.md | The higher claim counts once both peers have reached it. `ExclusionMonitorTest` |
| A retired key could become another replica's, and then sign a checkpoint twice | Reading | Refused. `NoNodeCanTakeAFormerKey` |
| A memory node killed between `unlink` and the directory's `fsync` never synced it. A power loss soon after the restart could restore its old shutdown record | Reading | Every removal syncs. `StartSyncsARemovalThatAKillInterrupted` |
| After a failed `fdatasync`, a restarted memory node trusted a cached page that the disk lacked | Reading | It writes the record again. `StateLoadedAfterAFailedSyncSurvivesAPowerLoss` tests it with a model of the page cache |
| Of 23 new mutations of existing rules, 10 survived 4,000 seeds | `check_mutations.py` | `ScriptedPeers`, and a write-ahead check on each message in the simulator |
| Nothing tested that outputs wait for the sync with disk durability | Reading | `HeldOutputsIgnoreFlushesUntilThePassEnds` |
| `no_chain_scan` survived: one fetch request grew larger than its test's whole backlog | `check_mutations.py` | The backlog now exceeds a request |

Not fixed:

- A node that never got the new `cluster.toml` after a key replacement counts as faulty. Putting the key in the log
  would cover replicas, but memory nodes also discard signatures that they cannot verify.
- A lying leader can propose a revoked key's pending entries until its view ends. Entries that are between the
  ingress and ordering threads when a key rotation commits are not voided. Both need the order's digest to cover
  the firm's revision.
- A member keeps a derived disconnect until the session commits or the view ends, so the members' silences need
  not overlap.
- Release 0.1.0 bounded each view's uncommitted batches by 32 MiB, not their sum over views. Stopping it with more
  than that uncommitted breaks the depth rule's premise.

After the fixes, all 62 mutations and every ring mutation were caught, and 40,001 seeds passed.

## The depth limit

| Option | Verdict |
|---|---|
| Compare the setting in the handshake | A liar states a different value to each peer, and past votes stay unchecked |
| Always 32 MiB | Safe, but a buffer below 128 MiB loses the catch-up of [catch-up.md](catch-up.md) |
| The memory nodes keep the highest limit ever used | Needs a new state format, and an argument about when it is read |
| Put the voter's committed position in certificates and matches | Changes every stored certificate |
| **Encode it in the cluster id** | Chosen. Links, signatures and files already refuse another id. It takes 48 of the 128 random bits, and a cluster created with a small buffer keeps its small pipeline |

## Rules

Files are in `src/consensus` unless a directory is given. A name in `snake_case` is an entry of
`tests/simulation/mutations.toml`, which removes the rule and names the test or violation that must follow. For a name in
`PascalCase`, the test was matched to the rule by its name or text, and the rule was not removed.

| Rule | Code | Test |
|---|---|---|
| A signature covers its purpose, cluster and generation; a certificate needs exactly the members | `protocol/authenticator` | `SignatureIsBoundToItsTypeAndGeneration`, `SealNeedsExactlyTheMembers` |
| What a message asserts is in the buffer first | `voting`, `context`, `components` | `unsaved_prepared_position`, `unsaved_seal`, `unrecorded_signature`, `unsaved_start_certificate` |
| Buffer and register updates are atomic under `kill -9` | `storage/buffer_format`, `memnode/state_store` | `WriterStoppedAtAnyInstructionLeavesAWholeValue`, `KillDuringSavesLeavesAWholeState` |
| A register field never falls; only an answer to this start counts | `memnode/registers`, `register_client` | `apply_repeated_old_write`, `accept_old_answer` |
| An order is held from its own link or under its signature | `replica/request_handler`, `signed_resends` | `PassesOnlyOrdersOfAttachedSlots`, `unverified_resend` |
| The leader proposes what every member echoed; a follower checks the session order | `admission` | `propose_on_one_echo`, `follower_skips_session_check` |
| Only a signed order starts a censorship timer | `signed_resends` | `censorship_timer_on_unsigned_orders`, `FirmThatOneReplicaCensorsStillCommits` |
| A client needs two replicas' equal acknowledgments | `client/session_orders` | `RepeatedAcknowledgmentsOfOneReplicaDoNotCommit` |
| A closed generation never reopens | `protocol/session_cursor` | `forget_closed_generation` |
| Every member derives a disconnect, and verifies a command | `session_monitor`, `operator_commands` | `disconnect_despite_heartbeats`, `command_without_its_signature` |
| A revocation or new key voids pending entries and resends | `administration`, `signed_resends` | `keep_entries_of_a_revoked_firm`, `resend_under_an_earlier_key` |
| A timestamp neither decreases nor runs ahead | `voting` | `decreasing_timestamp`, `future_timestamp` |
| Three votes prepare; three prepares, or both peers' reports, commit | `voting`, `ledger` | `prepare_on_two_votes`, `commit_on_votes`, `commit_on_one_report` |
| A pair member signs only its voted log, from the start position on | `signed_path` | `sign_an_unvoted_position`; Spin's `CERTIFY_BELOW_START` |
| A pair commits the lower of two nodes' answers without a higher seal | `register_client` | `one_node_quorum`, `no_seal_check`, `commit_the_higher_evidence` |
| A node matches only both members' exact vote | `memnode/memory_node` | `match_one_vote`, `NeedsTheSameViewAndDigestFromBothMembers` |
| The non-member commits a verified certificate itself | `pair_commit` | `unverified_pair_certificate` |
| Every view change reads two nodes that show the reader's seal | `view_change`, `register_client` | `no_register_read`, `full_view_skips_the_memory_nodes`, `answer_without_the_own_seal` |
| The base is the highest valid certificate; earlier matches are forgotten | `view_change` | `unverified_register_certificate`, `unverified_shown_certificate`; Spin's `KEEP_MATCHED` |
| A start extends the base and the own prepared position, and is on the voted log | `view_change` | `start_does_not_extend_base`, `ignore_prepared_position`, `sign_without_the_voted_log_check` |
| Voted batches stay until a higher certificate | `batch_tree` | `discard_voted_batches` |
| A liar cannot alternate pairs or move a request out of range | `pair_selector`, `view_requests` | `NoBehaviorKeepsTheClusterFromCommitting`, `follow_an_unverified_far_offer` |
| An old, empty or damaged disk, or an unrecorded signature, means recovering | `startup`, `storage/inspection` | `old_disk_is_intact`, `unrecorded_signature_is_no_damage`, `BackupTakenDuringStartUpHasTheShutdownRecordsEpoch` |
| A recovering replica reports nothing, and signs last in a full view | `components`, `view_change`, `message_routing` | `recovering_replica_joins_a_pair`, `recovering_replica_signs_first`, `recovering_replica_reports_commits` |
| A node refuses older epochs; a raise is bounded and clears only invalid fields | `memnode/memory_node` | `accept_older_replica_epoch`, `RaiseIsBounded`, `raise_keeps_invalid_fields` |
| A blank node raises and merges at both others; superseded answers do not count | `memnode/rejoin`, `register_client` | `blank_node_starts_empty`, `no_epoch_vectors`, `keep_shutdown_record` |
| With disk durability, outputs wait for the sync | `replica/output_router`, `storage/buffer_mirror` | `release_outputs_before_the_sync` (outputs to clients only), `BufferOnDiskSurvivesTheLossOfAnyUnsyncedSectors` |
| A fetched batch commits on two peers' word or a valid checkpoint | `fetched_log`, `catch_up` | `unconfirmed_fetch_commits`, `unverified_catch_up_checkpoint` |
| Votes obey the depth limit from the committed position; only what is deeper commits | `voting`, `fetched_log`, `chain_scan` | `vote_beyond_the_depth_limit`, `depth_from_the_start_position`, `required_position_commits`, `scan_commits_every_sample` |
| Trimming and installation need a two-signature checkpoint and its table | `storage/table_index`, `table_download` | `trim_above_the_certified_checkpoint`, `install_an_unverified_table`, `KeepsTheProtocolStateAndContinuesTheLog` |
| A bundle is bounded, and a firm's holds only orders | `protocol/message_bundle` | `PassesAnInvalidBundleOnAsOneMessage`, `AcceptsOnlyOrdersInABundle` |
| Ring: every word is tagged, in any order of arrival; exact incarnation; bounded length; head reread; checksum; a pause of one tag period | `ring/ring_reader` | each check is removed by `tests/unit/ring/check_ring_mutations.py` |
| Ring: any geometry; one count per record; a stuck slot blocks only its ring | `ring/geometry`, `ring/ring_reader` | `DeliversEverySizeOverManyLaps`, `CountsNothingWhileIdle`, `HalfWrittenRecordBlocksOnlyItsOwnRingAndLetsTheReaderSleep` |
| A link gets a fresh sealed region after a key proof bound to its channel and role | `link/handshake`, `link/shared_region` | `RelayBetweenTwoChannelsFails`, `RefusesAFirmKeyUsedInAnotherRole`, `AttachedRegionCanBeWrittenButNotResizedOrPunched` |

## Kernel interfaces and libraries

Checked against the Linux manual pages, Intel's description of `SFENCE`, PostgreSQL's documentation of
`data_sync_retry`, and `intel-ipsec-mb.h`. The rows for OpenSSL and libsodium rest on the reviewing model's knowledge of them.

| Interface | Assumption | Holds? |
|---|---|---|
| `memfd` seals | A peer cannot shrink a region, or punch holes after `F_SEAL_FUTURE_WRITE` | Yes. Before that seal it can punch holes, which costs the reader one fault per page |
| Robust futex | The kernel sets `FUTEX_OWNER_DIED` when the owning thread ends | Yes; a forged word only closes the forger's link |
| `SCM_RIGHTS` | Surplus descriptors are reported as `MSG_CTRUNC` | Yes; the message is refused |
| `O_DIRECT` | No `fork` runs during a transfer; a 512-byte write is atomic | Yes: `archive_command` uses `posix_spawn`. The second is an assumption about the disk |
| `fdatasync` | After a failure the pages may be clean and unwritten | Segments and the journal write again; the buffer is read directly. The memory node did not: fixed |
| `rename`, `unlink` | Durable only after the directory's `fsync` | Yes, except for the removal above: fixed |
| `flock` | It belongs to the open file description, so a child could keep it | Descriptors are close-on-exec |
| Non-temporal stores | They are weakly ordered, and the ring issues no `SFENCE` | Safe: tags allow any order, and a retired store to the buffer survives `kill -9`. Their delay has no architectural bound, so sleeps are limited to 250 ms |
| AES-GCM (libipsec-mb, OpenSSL) | A nonce is 12 bytes and never repeats under a key | Yes: one counter and one exported secret per connection and direction, and a new key every 2^22 packets. Tags are compared in constant time |
| TLS 1.3 | Without certificate verification, the exporter binds both key proofs to the connection | Yes; tickets and early data are off |
| Ed25519 (libsodium) | All nodes reach one verdict on a signature | Yes: one library verifies, and it refuses non-canonical signatures and small-order keys |
