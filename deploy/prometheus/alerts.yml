# docs/operations.md says what to do about each alert.
groups:
  - name: slotlog
    rules:
      - alert: SlotlogUnavailable
        expr: sum by (job) (slotlog_live or 0 * up{job=~"slotlog.*"}) < 2
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Fewer than two replicas are live, so orders are refused

      - alert: SlotlogReplicaDown
        expr: up{job=~"slotlog.*"} == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: A replica does not answer

      - alert: SlotlogReplicaNotScraped
        expr: count by (job) (up{job=~"slotlog.*"}) < 3 or absent(up{job=~"slotlog.*"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A replica is no target of Prometheus, so its problems raise no alert

      - alert: SlotlogReplicaExcluded
        expr: slotlog_state{state="member"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A replica is outside the view, so one more fault stops the log

      - alert: SlotlogReplicaLagging
        expr: slotlog_lag_batches > 100000
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A replica is far behind its peers

      - alert: SlotlogFrequentViewChanges
        expr: increase(slotlog_view_changes_total[5m]) > 20
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The view changes repeatedly

      - alert: SlotlogHighCommitLatency
        expr: >-
          histogram_quantile(0.5, rate(slotlog_commit_latency_seconds_bucket[1m])) > 0.02
          or (histogram_quantile(0.5, rate(slotlog_commit_latency_seconds_bucket[1m])) > 0.0005
            unless on (job, instance) slotlog_setting{key="durability", value="disk"})
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The median commit takes over 0.5 ms, or 20 ms with disk durability

      - alert: SlotlogMemnodeDown
        expr: max by (job, memnode) (slotlog_memnode_up) == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: A memory node answers no replica

      - alert: SlotlogMemnodeUnheard
        expr: >-
          slotlog_memnode_up == 0
          and on (job, memnode) max by (job, memnode) (slotlog_memnode_up) == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: A running memory node does not answer this replica, which a failover may need

      - alert: SlotlogMemnodeQuorumLost
        expr: sum without (memnode) (slotlog_memnode_up) < 2
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: A replica reaches fewer than two memory nodes, so it cannot change views

      - alert: SlotlogLinkDown
        expr: >-
          slotlog_missing_links > 0
          unless on (job) (up == 0 or max by (job, memnode) (slotlog_memnode_up) == 0)
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: A replica has no link to a running node, which a failover may need

      - alert: SlotlogSettingsDiffer
        expr: count by (job, key) (count by (job, key, value) (slotlog_setting)) > 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Replicas differ in a setting that must be equal, so a failover may stop the log

      - alert: SlotlogPartitionsDisagree
        expr: >-
          max by (market, topic) (quantile by (market, job, topic) (0.5, slotlog_market_state{market!=""}))
          != min by (market, topic) (quantile by (market, job, topic) (0.5, slotlog_market_state{market!=""}))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: An operator's command, such as a suspension, has missed a partition

      - alert: SlotlogFileLost
        expr: slotlog_lost_paths > 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: A file that a replica needs after a crash was removed or replaced

      - alert: SlotlogDiskFilling
        expr: >-
          slotlog_disk_level{disk_level="low"} == 1
          or ignoring (disk_level) predict_linear(slotlog_disk_headroom_bytes[10m], 3600) < 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A disk is low on space, or will be full within an hour

      - alert: SlotlogDiskFull
        expr: slotlog_disk_level{disk_level="full"} == 1
        labels: {severity: critical}
        annotations:
          summary: A replica stores no new orders, because its disk is down to the reserve

      - alert: SlotlogDiskError
        expr: slotlog_disk_error == 1 or slotlog_disk_stalled == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Writes to a disk fail or hang

      - alert: SlotlogDiskBehind
        expr: slotlog_committed_index - slotlog_durable_index > 500000
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: Many committed entries are only in memory

      - alert: SlotlogBackfillUnfinished
        expr: slotlog_backfilling == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A replica still lacks entries that its peers retain

      - alert: SlotlogRetentionFailing
        expr: slotlog_retention_error == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A segment cannot be archived or removed

      - alert: SlotlogMatchingStopped
        expr: sum by (job) (slotlog_engine_state{engine_state="running"}) < 2
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Fewer than two engines are running, so orders commit and get no answer

      - alert: SlotlogEngineNotRunning
        expr: slotlog_engine_state{engine_state!="running"} == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: An engine is down, behind the log or different from its peers

      # A replica without an engine has no engine series.
      - alert: SlotlogEngineAbsent
        expr: >-
          (up == 1 unless on (job, instance) slotlog_engine_state)
          and on (job) last_over_time(slotlog_engine_state[1h])
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: A replica has no engine, although the cluster has engines

      - alert: SlotlogEngineIsolated
        expr: >-
          (slotlog_engine_peers
            and on (job, instance) slotlog_engine_state{engine_state="running"} == 1)
          < on (job) group_left () sum by (job) (slotlog_engine_state{engine_state="running"}) - 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: An engine does not hear from a running peer, which its snapshots may need

      - alert: SlotlogEngineDiverged
        expr: increase(slotlog_engine_divergences_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: An engine has replaced its state by the other two's

      - alert: SlotlogSessionsMissing
        expr: slotlog_sessions < on (job) group_left max by (job) (slotlog_sessions)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Some sessions do not reach this replica, so another's failure would refuse them

      - alert: SlotlogSnapshotsStalled
        expr: >-
          delta(slotlog_retention_limit_index[15m]) == 0
          and delta(slotlog_committed_index[15m]) > 100000000
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The engine takes no snapshots, so the log cannot be trimmed

      - alert: SlotlogClockSkew
        expr: >-
          abs(slotlog_clock_offset_seconds) > 1 or slotlog_log_time_lead_seconds > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A peer's clock or the log's time is over a second from this replica's clock

      - alert: SlotlogDamagedSegment
        expr: slotlog_damaged_segments > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A damaged segment has not been repaired

      # A source has no series before its first refusal, and rate() does not count a first sample.
      - alert: SlotlogFaultySender
        expr: >-
          count by (job, source) (
            rate(slotlog_refused_slots_total{reason=~"malformed|stale"}[5m]) > 0
            or rate(slotlog_refused_messages_total{reason=~"malformed|invalid"}[5m]) > 0
            or (slotlog_refused_slots_total{reason=~"malformed|stale"} > 0 unless
              last_over_time(slotlog_refused_slots_total[1m] offset 5m))
            or (slotlog_refused_messages_total{reason=~"malformed|invalid"} > 0 unless
              last_over_time(slotlog_refused_messages_total[1m] offset 5m)))
        labels: {severity: warning}
        annotations:
          summary: A source sends data that no correct program sends

  # For the gateways' job, whose name starts with "gateway-slotlog".
  - name: slotlog-gateway
    rules:
      - alert: SlotlogGatewayDown
        expr: up{job=~"gateway-slotlog.*"} == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: A gateway does not answer

      - alert: SlotlogGatewayCutOff
        expr: slotlog_gateway_cluster_reachable == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: A gateway gets no answer from two replicas, so it rejects logins

      - alert: SlotlogGatewayOutputStalled
        expr: slotlog_gateway_output_stalled == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: A gateway gets no output from two engines, so its users get no answers

      - alert: SlotlogGatewayHighLatency
        expr: >-
          histogram_quantile(0.5, rate(slotlog_gateway_answer_latency_seconds_bucket[1m])) > 0.02
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The median answer through a gateway takes over 20 ms

      - alert: SlotlogGatewayDropsOrders
        expr: increase(slotlog_gateway_disconnections_total{cause="order_timeout"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A gateway has disconnected a user whose orders the log did not take

      - alert: SlotlogGatewayNearlyFull
        expr: slotlog_gateway_connections > 0.9 * slotlog_gateway_connection_limit
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A gateway has over 90% of its maximum of connections

      - alert: SlotlogGatewayFailedLogins
        expr: increase(slotlog_gateway_rejections_total{cause="not_authorized"}[5m]) > 100
        labels: {severity: warning}
        annotations:
          summary: A gateway rejects many names, passwords or source addresses

      - alert: SlotlogGatewayCertificateExpiring
        expr: slotlog_gateway_certificate_expiry_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: A gateway's TLS certificate expires within 14 days

      - alert: SlotlogGatewayFalseMessages
        expr: increase(slotlog_gateway_false_messages_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: An engine has sent a gateway output that differs from the other two's
