# For `promtool test rules`. Each series is healthy for five minutes, and faulty from then on.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 30s
    input_series:
      - series: 'up{job="slotlog", instance="a"}'
        values: 1x30
      - series: 'up{job="slotlog", instance="b"}'
        values: 1x30
      - series: 'up{job="slotlog", instance="c"}'
        values: 0x30
      - series: 'slotlog_live{job="slotlog", instance="a"}'
        values: 1x30
      - series: 'slotlog_live{job="slotlog", instance="b"}'
        values: 1x10 0x19
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogUnavailable}
      - eval_time: 14m
        alertname: SlotlogUnavailable
        exp_alerts:
          - exp_labels: {job: slotlog, severity: critical}
            exp_annotations:
              summary: Fewer than two replicas are live, so orders are refused

  - interval: 30s
    input_series:
      - series: 'up{job="slotlog", instance="a"}'
        values: 1x10 0x19
      - series: 'up{job="slotlog", instance="b"}'
        values: 1x10 0x19
      - series: 'slotlog_live{job="slotlog", instance="a"}'
        values: 1x10 stale
      - series: 'slotlog_live{job="slotlog", instance="b"}'
        values: 1x10 stale
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogUnavailable}
      - eval_time: 14m
        alertname: SlotlogUnavailable
        exp_alerts:
          - exp_labels: {job: slotlog, severity: critical}
            exp_annotations:
              summary: Fewer than two replicas are live, so orders are refused

  - interval: 30s
    input_series:
      - series: 'up{job="slotlog", instance="a"}'
        values: 1x10 0x19
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogReplicaDown}
      - eval_time: 14m
        alertname: SlotlogReplicaDown
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, severity: warning}
            exp_annotations:
              summary: A replica does not answer

  - interval: 30s
    input_series:
      - series: 'slotlog_state{job="slotlog", instance="a", state="member"}'
        values: 1x8 0 1 0x19
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogReplicaExcluded}
      - eval_time: 14m
        alertname: SlotlogReplicaExcluded
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, state: member, severity: warning}
            exp_annotations:
              summary: A replica is outside the view, so one more fault stops the log

  - interval: 30s
    input_series:
      - series: 'slotlog_lag_batches{job="slotlog", instance="a"}'
        values: 50x10 900000x19
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogReplicaLagging}
      - eval_time: 14m
        alertname: SlotlogReplicaLagging
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, severity: warning}
            exp_annotations:
              summary: A replica is far behind its peers

  - interval: 30s
    input_series:
      - series: 'slotlog_view_changes_total{job="slotlog", instance="a"}'
        values: 0+1x10 20+10x19
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogFrequentViewChanges}
      - eval_time: 14m
        alertname: SlotlogFrequentViewChanges
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, severity: warning}
            exp_annotations:
              summary: The view changes repeatedly

  - interval: 30s
    input_series:
      - series: 'slotlog_commit_latency_seconds_bucket{job="slotlog", instance="a", le="0.0005"}'
        values: 0+100x10 1000x19
      - series: 'slotlog_commit_latency_seconds_bucket{job="slotlog", instance="a", le="0.001"}'
        values: 0+100x30
      - series: 'slotlog_commit_latency_seconds_bucket{job="slotlog", instance="a", le="+Inf"}'
        values: 0+100x30
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogHighCommitLatency}
      - eval_time: 14m
        alertname: SlotlogHighCommitLatency
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, severity: warning}
            exp_annotations:
              summary: The median commit takes over 0.5 ms, or 20 ms with disk durability

  - interval: 30s
    input_series:
      - series: 'slotlog_memnode_up{job="slotlog", instance="a", memnode="1"}'
        values: 0x30
      - series: 'slotlog_memnode_up{job="slotlog", instance="b", memnode="1"}'
        values: 1x10 0x19
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogMemnodeDown}
      - eval_time: 14m
        alertname: SlotlogMemnodeDown
        exp_alerts:
          - exp_labels: {job: slotlog, memnode: "1", severity: warning}
            exp_annotations:
              summary: A memory node answers no replica

  - interval: 30s
    input_series:
      - series: 'slotlog_memnode_up{job="slotlog", instance="a", memnode="0"}'
        values: 1x30
      - series: 'slotlog_memnode_up{job="slotlog", instance="a", memnode="1"}'
        values: 1x10 0x19
      - series: 'slotlog_memnode_up{job="slotlog", instance="a", memnode="2"}'
        values: 0x30
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogMemnodeQuorumLost}
      - eval_time: 14m
        alertname: SlotlogMemnodeQuorumLost
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, severity: critical}
            exp_annotations:
              summary: A replica reaches fewer than two memory nodes, so it cannot change views

  - interval: 30s
    input_series:
      - series: 'slotlog_disk_headroom_bytes{job="slotlog", instance="a"}'
        values: 9000x10 9000-200x19
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogDiskFilling}
      - eval_time: 14m
        alertname: SlotlogDiskFilling
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, severity: warning}
            exp_annotations:
              summary: A disk is low on space, or will be full within an hour

  - interval: 30s
    input_series:
      - series: 'slotlog_disk_level{job="slotlog", instance="a", disk_level="low"}'
        values: 0x10 1x19
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogDiskFilling}
      - eval_time: 14m
        alertname: SlotlogDiskFilling
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, disk_level: low, severity: warning}
            exp_annotations:
              summary: A disk is low on space, or will be full within an hour

  - interval: 30s
    input_series:
      - series: 'slotlog_disk_level{job="slotlog", instance="a", disk_level="full"}'
        values: 0x10 1x19
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogDiskFull}
      - eval_time: 14m
        alertname: SlotlogDiskFull
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, disk_level: full, severity: critical}
            exp_annotations:
              summary: A replica stores no new orders, because its disk is down to the reserve

  - interval: 30s
    input_series:
      - series: 'slotlog_disk_error{job="slotlog", instance="a"}'
        values: 0x10 1x19
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogDiskError}
      - eval_time: 14m
        alertname: SlotlogDiskError
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, severity: critical}
            exp_annotations:
              summary: Writes to a disk fail or hang

  - interval: 30s
    input_series:
      - series: 'slotlog_committed_index{job="slotlog", instance="a"}'
        values: 0+100000x30
      - series: 'slotlog_durable_index{job="slotlog", instance="a"}'
        values: 0+99000x10 990000x19
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogDiskBehind}
      - eval_time: 14m
        alertname: SlotlogDiskBehind
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, severity: warning}
            exp_annotations:
              summary: Many committed entries are only in memory

  - interval: 30s
    input_series:
      - series: 'slotlog_retention_error{job="slotlog", instance="a"}'
        values: 0x10 1x19
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogRetentionFailing}
      - eval_time: 14m
        alertname: SlotlogRetentionFailing
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, severity: warning}
            exp_annotations:
              summary: A segment cannot be archived or removed

  - interval: 30s
    input_series:
      - series: 'slotlog_retention_limit_index{job="slotlog", instance="a"}'
        values: 0+1000x10 10000x59
      - series: 'slotlog_committed_index{job="slotlog", instance="a"}'
        values: 0+45000000x70
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogSnapshotsStalled}
      - eval_time: 25m
        alertname: SlotlogSnapshotsStalled
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, severity: warning}
            exp_annotations:
              summary: The engine takes no snapshots, so the log cannot be trimmed

  - interval: 30s
    input_series:
      - series: 'slotlog_damaged_segments{job="slotlog", instance="a"}'
        values: 0x7 1 0 0 1x19
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogDamagedSegment}
      - eval_time: 14m
        alertname: SlotlogDamagedSegment
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, severity: warning}
            exp_annotations:
              summary: A damaged segment has not been repaired

  - interval: 30s
    input_series:
      - series: 'slotlog_refused_slots_total{job="slotlog", instance="a", source="firm-1", reason="torn"}'
        values: 0+50x30
      - series: 'slotlog_refused_messages_total{job="slotlog", instance="a", source="firm-2", reason="invalid"}'
        values: 0x10 1+1x19
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogFaultySender}
      - eval_time: 14m
        alertname: SlotlogFaultySender
        exp_alerts:
          - exp_labels: {job: slotlog, source: firm-2, severity: warning}
            exp_annotations:
              summary: A source sends data that no correct program sends

  - interval: 30s
    input_series:
      - series: 'slotlog_missing_links{job="slotlog", instance="a"}'
        values: 1x30
      - series: 'up{job="slotlog", instance="b"}'
        values: 0x10 1x19
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogLinkDown}
      - eval_time: 14m
        alertname: SlotlogLinkDown
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, severity: warning}
            exp_annotations:
              summary: A replica has no link to a running node, which a failover may need

  - interval: 30s
    input_series:
      - series: 'slotlog_lost_paths{job="slotlog", instance="a"}'
        values: 0x10 1x19
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogFileLost}
      - eval_time: 14m
        alertname: SlotlogFileLost
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, severity: warning}
            exp_annotations:
              summary: A file that a replica needs after a crash was removed or replaced

  - interval: 30s
    input_series:
      - series: 'slotlog_setting{job="slotlog", instance="a", key="pair_path", value="unsigned"}'
        values: 1x30
      - series: 'slotlog_setting{job="slotlog", instance="b", key="pair_path", value="unsigned"}'
        values: 1x10 stale
      - series: 'slotlog_setting{job="slotlog", instance="b", key="pair_path", value="signed"}'
        values: _x11 1x19
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogSettingsDiffer}
      - eval_time: 14m
        alertname: SlotlogSettingsDiffer
        exp_alerts:
          - exp_labels: {job: slotlog, key: pair_path, severity: critical}
            exp_annotations:
              summary: Replicas differ in a setting that must be equal, so a failover may stop the log

  - interval: 30s
    input_series:
      - series: 'slotlog_setting{job="slotlog", instance="a", key="durability", value="disk"}'
        values: 1x30
      - series: 'slotlog_commit_latency_seconds_bucket{job="slotlog", instance="a", le="0.001"}'
        values: 0x30
      - series: 'slotlog_commit_latency_seconds_bucket{job="slotlog", instance="a", le="0.002"}'
        values: 0+100x10 1000x19
      - series: 'slotlog_commit_latency_seconds_bucket{job="slotlog", instance="a", le="0.1"}'
        values: 0+100x30
      - series: 'slotlog_commit_latency_seconds_bucket{job="slotlog", instance="a", le="+Inf"}'
        values: 0+100x30
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogHighCommitLatency}
      - eval_time: 14m
        alertname: SlotlogHighCommitLatency
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, severity: warning}
            exp_annotations:
              summary: The median commit takes over 0.5 ms, or 20 ms with disk durability

  - interval: 30s
    input_series:
      - series: 'slotlog_clock_offset_seconds{job="slotlog", instance="a", source="replica-1"}'
        values: -0.01x10 -3600x20
      - series: 'slotlog_log_time_lead_seconds{job="slotlog", instance="b"}'
        values: 0x10 86400x20
    alert_rule_test:
      - {eval_time: 4m, alertname: SlotlogClockSkew}
      - eval_time: 8m
        alertname: SlotlogClockSkew
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, source: replica-1, severity: warning}
            exp_annotations: &clock_skew
              summary: A peer's clock or the log's time is over a second from this replica's clock
          - exp_labels: {job: slotlog, instance: b, severity: warning}
            exp_annotations: *clock_skew

  - interval: 30s
    input_series:
      - series: 'slotlog_engine_state{job="slotlog", instance="a", engine_state="running"}'
        values: 1x30
      - series: 'slotlog_engine_state{job="slotlog", instance="b", engine_state="running"}'
        values: 1x10 0x19
      - series: 'slotlog_engine_state{job="slotlog", instance="c", engine_state="running"}'
        values: 0x30
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogMatchingStopped}
      - eval_time: 14m
        alertname: SlotlogMatchingStopped
        exp_alerts:
          - exp_labels: {job: slotlog, severity: critical}
            exp_annotations:
              summary: Fewer than two engines are running, so orders commit and get no answer

  - interval: 30s
    input_series:
      - series: 'slotlog_engine_state{job="slotlog", instance="a", engine_state="running"}'
        values: 1x10 0x19
      - series: 'slotlog_engine_state{job="slotlog", instance="a", engine_state="diverged"}'
        values: 0x10 1x19
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogEngineNotRunning}
      - eval_time: 14m
        alertname: SlotlogEngineNotRunning
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, engine_state: diverged, severity: warning}
            exp_annotations:
              summary: An engine is down, behind the log or different from its peers

  - interval: 30s
    input_series:
      - series: 'slotlog_engine_state{job="slotlog", instance="a", engine_state="running"}'
        values: 1x30
      - series: 'slotlog_engine_state{job="slotlog", instance="b", engine_state="running"}'
        values: 1x30
      - series: 'slotlog_engine_state{job="slotlog", instance="c", engine_state="running"}'
        values: 0x10 1x19
      - series: 'slotlog_engine_peers{job="slotlog", instance="a"}'
        values: 1x30
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogEngineIsolated}
      - eval_time: 14m
        alertname: SlotlogEngineIsolated
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, severity: warning}
            exp_annotations:
              summary: An engine does not hear from a running peer, which its snapshots may need

  - interval: 30s
    input_series:
      - series: 'slotlog_engine_divergences_total{job="slotlog", instance="a"}'
        values: 0x10 1x19
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogEngineDiverged}
      - eval_time: 14m
        alertname: SlotlogEngineDiverged
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, severity: warning}
            exp_annotations:
              summary: An engine has replaced its state by the other two's

  - interval: 30s
    input_series:
      - series: 'slotlog_sessions{job="slotlog", instance="a"}'
        values: 600x30
      - series: 'slotlog_sessions{job="slotlog", instance="b"}'
        values: 600x10 599x19
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogSessionsMissing}
      - eval_time: 14m
        alertname: SlotlogSessionsMissing
        exp_alerts:
          - exp_labels: {job: slotlog, instance: b, severity: warning}
            exp_annotations:
              summary: Some sessions do not reach this replica, so another's failure would refuse them

  - interval: 30s
    input_series:
      - series: 'up{job="slotlog", instance="a"}'
        values: 1x30
      - series: 'up{job="slotlog", instance="b"}'
        values: 1x30
      - series: 'up{job="slotlog", instance="c"}'
        values: 1x10 stale
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogReplicaNotScraped}
      - eval_time: 14m
        alertname: SlotlogReplicaNotScraped
        exp_alerts:
          - exp_labels: {job: slotlog, severity: warning}
            exp_annotations:
              summary: A replica is no target of Prometheus, so its problems raise no alert

  - interval: 30s
    input_series:
      - series: 'slotlog_memnode_up{job="slotlog", instance="a", memnode="1"}'
        values: 1x30
      - series: 'slotlog_memnode_up{job="slotlog", instance="b", memnode="1"}'
        values: 1x10 0x19
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogMemnodeUnheard}
      - eval_time: 14m
        alertname: SlotlogMemnodeUnheard
        exp_alerts:
          - exp_labels: {job: slotlog, instance: b, memnode: "1", severity: warning}
            exp_annotations:
              summary: A running memory node does not answer this replica, which a failover may need

  - interval: 30s
    input_series:
      - series: 'slotlog_backfilling{job="slotlog", instance="a"}'
        values: 0x10 1x19
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogBackfillUnfinished}
      - eval_time: 14m
        alertname: SlotlogBackfillUnfinished
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, severity: warning}
            exp_annotations:
              summary: A replica still lacks entries that its peers retain

  - interval: 30s
    input_series:
      - series: 'up{job="slotlog", instance="a"}'
        values: 1x30
      - series: 'up{job="slotlog", instance="b"}'
        values: 1x30
      - series: 'slotlog_engine_state{job="slotlog", instance="a", engine_state="running"}'
        values: 1x30
      - series: 'slotlog_engine_state{job="slotlog", instance="b", engine_state="running"}'
        values: 1x10 stale
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogEngineAbsent}
      - eval_time: 14m
        alertname: SlotlogEngineAbsent
        exp_alerts:
          - exp_labels: {job: slotlog, instance: b, severity: warning}
            exp_annotations:
              summary: A replica has no engine, although the cluster has engines

  # The only engine is lost with its host.
  - interval: 30s
    input_series:
      - series: 'up{job="slotlog", instance="a"}'
        values: 1x30
      - series: 'slotlog_engine_state{job="slotlog", instance="a", engine_state="running"}'
        values: 1x10 stale
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogEngineAbsent}
      - eval_time: 14m
        alertname: SlotlogEngineAbsent
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, severity: warning}
            exp_annotations:
              summary: A replica has no engine, although the cluster has engines

  # The third engine is absent, and the other two do not reach each other.
  - interval: 30s
    input_series:
      - series: 'slotlog_engine_state{job="slotlog", instance="a", engine_state="running"}'
        values: 1x30
      - series: 'slotlog_engine_state{job="slotlog", instance="b", engine_state="running"}'
        values: 1x30
      - series: 'slotlog_engine_peers{job="slotlog", instance="a"}'
        values: 1x10 0x19
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogEngineIsolated}
      - eval_time: 14m
        alertname: SlotlogEngineIsolated
        exp_alerts:
          - exp_labels: {job: slotlog, instance: a, severity: warning}
            exp_annotations:
              summary: An engine does not hear from a running peer, which its snapshots may need

  # A gateway is healthy for five minutes, and then has every problem.
  - interval: 30s
    input_series:
      - series: 'up{job="gateway-slotlog"}'
        values: 1x10 0x10
      - series: 'slotlog_gateway_cluster_reachable{job="g"}'
        values: 1x10 0x10
      - series: 'slotlog_gateway_output_stalled{job="g"}'
        values: 0x10 1x10
      - series: 'slotlog_gateway_answer_latency_seconds_bucket{job="g", le="0.02"}'
        values: 0+100x10 1000x9
      - series: 'slotlog_gateway_answer_latency_seconds_bucket{job="g", le="0.05"}'
        values: 0+100x20
      - series: 'slotlog_gateway_answer_latency_seconds_bucket{job="g", le="+Inf"}'
        values: 0+100x20
      - series: 'slotlog_gateway_disconnections_total{job="g", cause="order_timeout"}'
        values: 0x15 1x5
      - series: 'slotlog_gateway_disconnections_total{job="g", cause="logout"}'
        values: 0+9x20
      - series: 'slotlog_gateway_connections{job="g"}'
        values: 90x10 91x10
      - series: 'slotlog_gateway_connection_limit{job="g"}'
        values: 100x20
      - series: 'slotlog_gateway_rejections_total{job="g", cause="not_authorized"}'
        values: 0+1x10 50+50x10
      - series: 'slotlog_gateway_certificate_expiry_seconds{job="g"}'
        values: 1210000x20
      - series: 'slotlog_gateway_false_messages_total{job="g", engine="1"}'
        values: 0x10 1x10
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogGatewayDown}
      - eval_time: 10m
        alertname: SlotlogGatewayDown
        exp_alerts:
          - exp_labels: {job: gateway-slotlog, severity: critical}
            exp_annotations:
              summary: A gateway does not answer
      - {eval_time: 5m, alertname: SlotlogGatewayCutOff}
      - eval_time: 10m
        alertname: SlotlogGatewayCutOff
        exp_alerts:
          - exp_labels: {job: g, severity: critical}
            exp_annotations:
              summary: A gateway gets no answer from two replicas, so it rejects logins
      - {eval_time: 5m, alertname: SlotlogGatewayOutputStalled}
      - eval_time: 10m
        alertname: SlotlogGatewayOutputStalled
        exp_alerts:
          - exp_labels: {job: g, severity: critical}
            exp_annotations:
              summary: A gateway gets no output from two engines, so its users get no answers
      - {eval_time: 5m, alertname: SlotlogGatewayHighLatency}
      - eval_time: 10m
        alertname: SlotlogGatewayHighLatency
        exp_alerts:
          - exp_labels: {job: g, severity: warning}
            exp_annotations:
              summary: The median answer through a gateway takes over 20 ms
      - {eval_time: 5m, alertname: SlotlogGatewayDropsOrders}
      - eval_time: 10m
        alertname: SlotlogGatewayDropsOrders
        exp_alerts:
          - exp_labels: {job: g, cause: order_timeout, severity: warning}
            exp_annotations:
              summary: A gateway has disconnected a user whose orders the log did not take
      - {eval_time: 5m, alertname: SlotlogGatewayNearlyFull}
      - eval_time: 10m
        alertname: SlotlogGatewayNearlyFull
        exp_alerts:
          - exp_labels: {job: g, severity: warning}
            exp_annotations:
              summary: A gateway has over 90% of its maximum of connections
      - {eval_time: 5m, alertname: SlotlogGatewayFailedLogins}
      - eval_time: 10m
        alertname: SlotlogGatewayFailedLogins
        exp_alerts:
          - exp_labels: {job: g, cause: not_authorized, severity: warning}
            exp_annotations:
              summary: A gateway rejects many names, passwords or source addresses
      - {eval_time: 5m, alertname: SlotlogGatewayCertificateExpiring}
      - eval_time: 10m
        alertname: SlotlogGatewayCertificateExpiring
        exp_alerts:
          - exp_labels: {job: g, severity: warning}
            exp_annotations:
              summary: A gateway's TLS certificate expires within 14 days
      - {eval_time: 5m, alertname: SlotlogGatewayFalseMessages}
      - eval_time: 10m
        alertname: SlotlogGatewayFalseMessages
        exp_alerts:
          - exp_labels: {job: g, engine: "1", severity: warning}
            exp_annotations:
              summary: An engine has sent a gateway output that differs from the other two's

  - interval: 30s
    input_series:
      - series: 'slotlog_market_state{job="slotlog-0", market="m", instance="a", topic="firms"}'
        values: 7x10 9x19
      - series: 'slotlog_market_state{job="slotlog-1", market="m", instance="b", topic="firms"}'
        values: 7x30
      - series: 'slotlog_market_state{job="slotlog-2", instance="c", topic="firms"}'
        values: 1x30
      - series: 'slotlog_market_state{job="slotlog-3", instance="d", topic="firms"}'
        values: 2x30
    alert_rule_test:
      - {eval_time: 5m, alertname: SlotlogPartitionsDisagree}
      - eval_time: 14m
        alertname: SlotlogPartitionsDisagree
        exp_alerts:
          - exp_labels: {market: m, topic: firms, severity: critical}
            exp_annotations:
              summary: An operator's command, such as a suspension, has missed a partition
