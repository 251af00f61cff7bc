# Input of "promtool test rules". Each value lasts 5 s.
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - name: all nodes stop answering for 105 s
    interval: 5s
    input_series:
      - series: up{job="turnstile", instance="db1"}
        values: 1x5 0x20 1x20
      - series: turnstile_node_sequencer{instance="db1"}
        values: 1x5 stale _x20 1x20
    promql_expr_test:
      - {eval_time: 25s, expr: 'count(ALERTS)', exp_samples: []}
      - eval_time: 65s
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="TurnstileNodeDown"}', value: 1}
          - {labels: '{alertname="TurnstileNoSequencer"}', value: 1}
      - {eval_time: 150s, expr: 'count(ALERTS)', exp_samples: []}

  - name: a member is down, and a stale discovery list has a removed node
    interval: 5s
    input_series:
      - {series: 'up{job="turnstile", instance="db1"}', values: 1x20}
      - {series: 'up{job="turnstile", instance="db2"}', values: 0x20}
      - {series: 'up{job="turnstile", instance="removed"}', values: 0x20}
      - {series: 'turnstile_cluster_member_address{instance="db1", address="db1"}', values: 1x20}
      - {series: 'turnstile_cluster_member_address{instance="db1", address="db2"}', values: 1x20}
      - {series: 'turnstile_cluster_member_address{instance="db3", address="db2"}', values: 1x20}
    promql_expr_test:
      - eval_time: 65s
        expr: count by (instance) (ALERTS{alertname="TurnstileNodeDown", alertstate="firing"})
        exp_samples: [{labels: '{instance="db2"}', value: 1}]

  - name: a member is down, and the instance labels are not the members' addresses
    interval: 5s
    input_series:
      - {series: 'up{job="turnstile", instance="pod1"}', values: 1x20}
      - {series: 'up{job="turnstile", instance="pod2"}', values: 0x20}
      - {series: 'turnstile_cluster_member_address{instance="pod1", address="db1"}', values: 1x20}
      - {series: 'turnstile_cluster_member_address{instance="pod1", address="db2"}', values: 1x20}
    promql_expr_test:
      - eval_time: 65s
        expr: count by (instance) (ALERTS{alertname="TurnstileNodeDown", alertstate="firing"})
        exp_samples: [{labels: '{instance="pod2"}', value: 1}]

  - name: one node has every other problem, and a healthy joiner has none
    interval: 5s
    input_series:
      - {series: 'turnstile_node_sequencer{instance="db1"}', values: 1x100}
      - {series: 'turnstile_node_state{instance="db1", state="SERVING"}', values: 1x100}
      - {series: 'turnstile_node_ready{instance="db1"}', values: 0x100}
      - {series: 'turnstile_replication_lag_seconds{instance="db1"}', values: 6x100}
      - {series: 'turnstile_archive_lag_seconds{instance="db1"}', values: 0+5x100}
      - {series: 'turnstile_cluster_members_down{instance="db1"}', values: 1x100}
      - {series: 'turnstile_disk_free_bytes{instance="db1"}', values: 2e9x100}
      - {series: 'turnstile_storage_disk_bytes{instance="db1"}', values: 2e10x100}
      - {series: 'turnstile_storage_damage_reports_total{instance="db1"}', values: 1x100}
      - {series: 'turnstile_disk_free_bytes{instance="joiner"}', values: 2e9x100}
      - {series: 'turnstile_storage_disk_bytes{instance="joiner"}', values: 0x100}
      - {series: 'turnstile_storage_damage_reports_total{instance="joiner"}', values: 0x100}
      - {series: 'turnstile_verify_mismatch{instance="db1"}', values: 1x100}
      - {series: 'turnstile_cluster_voters{instance="db1"}', values: 3x100}
      - {series: 'turnstile_cluster_voters_live{instance="db1"}', values: 2x100}
      - {series: 'turnstile_cluster_zone_majority{instance="db1"}', values: 1x100}
      - {series: 'turnstile_certificate_expiry_timestamp_seconds{instance="db1"}', values: 86400x100}
      - {series: 'turnstile_secrets_reload_failed{instance="db1"}', values: 1x100}
      - {series: 'turnstile_replication_slot_lag_seconds{instance="db1", slot="slow"}', values: 400x100}
      - {series: 'turnstile_replication_slot_lost{instance="db1", slot="purged"}', values: 1x100}
      - {series: 'turnstile_subscription_failures{instance="db1", subscription="s"}', values: 3x100}
      - {series: 'turnstile_login_failures_total{instance="db1"}', values: 0+1x100}
      - {series: 'turnstile_node_state{instance="stuck", state="SERVING"}', values: 0x100}
      - {series: 'turnstile_join_received_bytes_total{instance="stuck"}', values: 5x100}
      - {series: 'turnstile_join_restarts_total{instance="stuck"}', values: 0+1x100}
      - {series: 'turnstile_node_state{instance="joiner", state="SERVING"}', values: 0x100}
      - {series: 'turnstile_node_ready{instance="joiner"}', values: 0x100}
      - {series: 'turnstile_replication_lag_seconds{instance="joiner"}', values: 60x100}
      - {series: 'turnstile_join_received_bytes_total{instance="joiner"}', values: 0+1000x100}
      - {series: 'turnstile_certificate_expiry_timestamp_seconds{instance="joiner"}', values: 8640000x100}
    promql_expr_test:
      - eval_time: 8m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="TurnstileJoinStuck", instance="stuck"}', value: 1}
          - {labels: '{alertname="TurnstileJoinRestarting", instance="stuck"}', value: 1}
          - {labels: '{alertname="TurnstileReplicationLag", instance="db1"}', value: 1}
          - {labels: '{alertname="TurnstileVerifyMismatch", instance="db1"}', value: 1}
          - {labels: '{alertname="TurnstileNodeNotReady", instance="db1"}', value: 1}
          - {labels: '{alertname="TurnstileArchiveLag"}', value: 1}
          - {labels: '{alertname="TurnstileReplicationSlotLag"}', value: 1}
          - {labels: '{alertname="TurnstileReplicationSlotLost"}', value: 1}
          - {labels: '{alertname="TurnstileSubscriptionLag"}', value: 1}
          - {labels: '{alertname="TurnstileMemberDown"}', value: 1}
          - {labels: '{alertname="TurnstileDiskSpaceLow", instance="db1"}', value: 1}
          - {labels: '{alertname="TurnstileDamagedFile", instance="db1"}', value: 1}
          - {labels: '{alertname="TurnstileVoterDown"}', value: 1}
          - {labels: '{alertname="TurnstileZoneMajority"}', value: 1}
          - {labels: '{alertname="TurnstileCertificateExpiring", instance="db1"}', value: 1}
          - {labels: '{alertname="TurnstileSecretsNotReloaded", instance="db1"}', value: 1}
          - {labels: '{alertname="TurnstileFailedLogins"}', value: 1}
