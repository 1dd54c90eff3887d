# Journal

Each entry is one design decision: the problem, every option with its numbers, and the wrong guesses. An entry describes the code of its time.
[`bugs/`](bugs) has one entry per bug, with its cause, its fix and its test.

## Agreement

- [What slotlog takes from uBFT, and where it differs](ubft.md)
- [Structure of the consensus core](core-structure.md)
- [Lanes](lanes.md)
- [Commands at one log position](commands-in-lanes.md)
- [One digest per block](block-digest.md)
- [Fewer message delays](message-delays.md)
- [Two commit paths for a pair view](pair-paths.md)
- [Fast and rare view changes](view-changes.md)
- [Memory node design](memory-node.md)
- [A start claims its epoch with a counter and a nonce](start-claims.md)
- [Opening and fencing a session when one replica may lie](client-sessions.md)
- [Entries that no client sends](log-events.md)
- [Log time](log-time.md)
- [The operator corrects log time](time-correction.md)
- [Review of the protocol, rule by rule](protocol-review.md)

## Liveness and overload

- [One liveness policy](liveness-policy.md)
- [Earlier liveness promises that no implementation keeps](liveness-limits.md)
- [Fairness between firms](fairness.md)
- [Limiting a faulty firm or peer](faulty-sender-limits.md)
- [Refusals and retries on a slow but healthy cluster](stalls-and-retries.md)
- [Attempts to reproduce earlier stalls](stall-reproductions.md)
- [A replica exited with 0 after SIGCONT](lead-exit-after-sigcont.md)
- [Seven rules, and a failure timeout of 3 ms](seven-rules.md)
- [Flow control](flow-control.md)
- [A share per firm](firm-shares.md)
- [Saturated links](saturated-links.md)
- [Many sessions, clients and subscribers](many-sessions.md)
- [When the log stops, and what it says](stopped-log.md)
- [View changes on a long path, with no fault](long-path-view-changes.md)
- [Recovery after stalls](recovery-after-stalls.md)
- [Rejoining under load](rejoining-under-load.md)
- [What limits a replica's return](return-limits.md)
- [Each adversary behavior as the leader, at the full rate](adversary-at-full-rate.md)
- [The campaigns on a host that stalls](campaigns-on-a-stalling-host.md)

## The commit path

- [Baseline](baseline.md)
- [Order batches in the lanes](order-batches.md)
- [Batches in the client](client-batches.md)
- [How one client thread serves hundreds of sessions](client-polling.md)
- [Speed of the commit path](commit-path-speed.md)
- [What limits the highest rate over shared memory](lane-capacity.md)
- [The ordering thread hashes for the lanes](hashing-on-the-core.md)
- [The targets over shared memory: limits and attempts](shared-memory-targets.md)
- [The replica's threads and queues](replica-threads.md)
- [The ordering thread's core](core-placement.md)
- [Link-time optimization](link-time-optimization.md)
- [The writer, the checkpointer and the fetcher at 10M orders/s](behind-the-commit.md)
- [Where a network commit's time goes](network-commit-time.md)
- [The answer on the network: fewer spinning threads](answer-path.md)
- [600 separate clients](separate-clients.md)
- [The tail of an answer](answer-tail.md)

## Rings and links

- [Ring: small slots or one record per slot](ring_slot_layout.md)
- [Ring: tags and resynchronization](ring_resynchronization.md)
- [Ring: the price of torn safety](ring_torn_safety_cost.md)
- [The network link](network-link.md)
- [The network path with lanes](network-path.md)
- [One data path per link](datagram-transport.md)
- [An AF_XDP transport](af-xdp.md)
- [The RDMA link](rdma-link.md)
- [Memory per firm link](link-memory.md)
- [Link set-up and wake-up](link-setup-and-wake-up.md)

## Storage and recovery

- [The write-ahead buffer](write-ahead-buffer.md)
- [Segments, repair and recovery](segments.md)
- [Disk durability](disk-durability.md)
- [One `fdatasync` per sync of the buffer](redo-log.md)
- [The durable watermark](durable-watermark.md)
- [Retention, checkpoint installation and a filling disk](retention.md)
- [A manifest for archives, and `slotlog restore`](archive-manifest.md)
- [One manifest per node directory](node-manifest.md)
- [One migration, and a check of the layouts](migration.md)
- [Refusing stored data instead of destroying it](refusing-stored-data.md)
- [Catching up](catch-up.md)
- [One fetcher for certified data](one-fetcher.md)
- [Resuming after a crash or a recovery](resumption.md)
- [Extracts that are complete without showing other firms' orders](extracts.md)
- [What an archive covers](archive-coverage.md)
- [What a segment's age is](segment-ages.md)

## Membership, sites and partitions

- [Commands that must survive a failover](commands-and-the-standby.md)
- [Replacing a replica's key](node-replacement.md)
- [The membership is in the log, and spares take lost seats](logged-membership.md)
- [An empty replica votes first and backfills later](vote-first.md)
- [The engines' files at a second site](failover-with-engine-files.md)
- [Operating a market](operating-a-market.md)
- [The routing map](routing-map.md)
- [The replicas enforce one owner for each key](routing-enforcement.md)
- [Packets on a long path](long-path-packets.md)
- [The CPU of an idle partition](idle-cpu.md)
- [Promoting a second site](site-promotion.md)
- [The standby reads one replica](standby-source.md)
- [The checks of a failover](failover-checks.md)
- [One account for a user in all partitions](users-of-a-market.md)

## Engines and market data

- [Where engine output and snapshots live](engine-host.md)
- [Engine records in the log](engine-records.md)
- [Snapshots and output are certified by the log](certified-engine-files.md)
- [How a changed engine is kept from rewriting output](engine-build-check.md)
- [Output that no engine has is recomputed beside the live state](recomputed-output.md)
- [Engine faults at the default sizes](engine-faults-at-default-sizes.md)
- [One merged output stream per engine and reader](merged-stream.md)
- [The example order book](example-order-book.md)
- [Public streams, MoldUDP64 and signed output](market-data.md)

## Clients and the gateway

- [The gateway, C and Python](interfaces.md)
- [Automatic session numbers](automatic-session-numbers.md)
- [`submit` and `tail` on large inputs](submit-and-tail.md)
- [Blocking calls, and the library in other processes](real-hosts.md)
- [The sharded gateway](sharded-gateway.md)
- [The log decides a login's day and an order's halt](gateway-sessions.md)
- [Gateway users in the log](gateway-users.md)
- [Orders that the gateway discards, repeats or commits late](gateway-order-limits.md)
- [From the commit to the firm: where the time goes](commit-to-firm.md)
- [Logging in 10,000 users](gateway-logins.md)
- [Deciding a value from three answers](three-answers.md)
- [Safe defaults of the gateway, the publisher and subscribers](safe-defaults-of-readers.md)

## Operation

- [Halts, timers, the close, and engines that stop](trading-day.md)
- [A session's day and an order's halt](days-and-halts-in-the-log.md)
- [Commands that an operator can repeat](repeatable-commands.md)
- [What healthy means](health.md)
- [Status that always answers](status-always-answers.md)
- [The commit latency histogram](latency-metric.md)
- [Repeated operator commands](repeated-operator-commands.md)

## Measurements

- [Load generator: open loop in bounded memory](bench_generator.md)
- [A load generator for the gateway that does not measure itself](gateway-load-generator.md)
- [The figures of batches and the datagram transport](batches-and-network-figures.md)
- [The final figures of 0.4](final-figures.md)
- [Figures of earlier commits](earlier-figures.md)
- [Running on separate machines](separate-machines.md)
- [What the fixes after 0.3.0 cost](cost-of-fixes.md)
- [Where the time goes](where-the-time-goes.md)
- [Separate machines that stall](stalling-machines.md)
- [Figures from runs of 10 s](ten-second-figures.md)

## Tests and reviews

- [Deterministic simulator](simulator.md)
- [Model checking the protocol](model.md)
- [Streams and links beyond 2^32](counters-beyond-32-bits.md)
- [The losses and wrong answers that remain](remaining-losses.md)
- [Tests that had become weaker](restored-tests.md)
- [Growth with size](growth-with-size.md)
- [Testing real clusters](cluster-tests.md)
- [Independent audit](audit.md)
- [Design and usability review](design-review.md)
- [Limits that no fix removes](inherent-limits.md)
- [Statements that are weaker than those of 0.3.0](weakened-statements.md)
- [The tests that 0.4 removed or changed](removed-tests.md)
- [The promises of 0.4, and what checks them](promise-audit.md)
- [The losses and wrong answers of 0.3, and the tests that show them gone](known-cases-and-their-tests.md)
