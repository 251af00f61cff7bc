groups:
  - name: turnstile
    rules:
      - alert: TurnstileNodeDown
        # Prometheus keeps the last targets of a discovery URL that no longer answers, removed nodes included. So a
        # target that no node lists as a member is ignored, provided that the listed addresses are the instance labels.
        expr: |
          up{job="turnstile"} == 0 unless (
            (
              up{job="turnstile"}
              unless on (instance) label_replace(max by (address) (turnstile_cluster_member_address), "instance", "$1", "address", "(.*)")
            ) and on () (
              up{job="turnstile"}
              and on (instance) label_replace(max by (address) (turnstile_cluster_member_address), "instance", "$1", "address", "(.*)")
            )
          )
        for: 30s
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: TurnstileNoSequencer
        expr: absent(turnstile_node_sequencer == 1)
        for: 15s
        annotations:
          summary: "No node is the sequencer, so writes wait. See waitReason in 'turnstile node list'."
      - alert: TurnstileJoinStuck
        expr: |
          turnstile_node_state{state="SERVING"} == 0
          and ignoring (state) increase(turnstile_join_received_bytes_total[2m]) == 0
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} is not serving and receives no snapshot data"
      - alert: TurnstileJoinRestarting
        expr: increase(turnstile_join_restarts_total[15m]) > 16
        annotations:
          summary: "{{ $labels.instance }} keeps restarting its copy. See lastRestartReason in /status."
      - alert: TurnstileReplicationLag
        expr: |
          turnstile_replication_lag_seconds > 2
          and ignoring (state) turnstile_node_state{state="SERVING"} == 1
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} applies the log {{ $value | humanizeDuration }} late, so its transactions wait"
      - alert: TurnstileVerifyMismatch
        expr: turnstile_verify_mismatch == 1
        annotations:
          summary: "{{ $labels.instance }} refuses reads of disputed data; run 'turnstile verify' to see and decide it"
      - alert: TurnstileNodeNotReady
        expr: |
          turnstile_node_ready == 0
          and ignoring (state) turnstile_node_state{state="SERVING"} == 1
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} gets no connections. /readyz gives the reason."
      - alert: TurnstileVoterDown
        expr: max(turnstile_cluster_voters - turnstile_cluster_voters_live) > 0
        for: 1m
        annotations:
          summary: "A voter is down and has no replacement, so fewer further failures stop all writes"
      - alert: TurnstileZoneMajority
        expr: max(turnstile_cluster_zone_majority) == 1
        for: 1m
        annotations:
          summary: "The loss of one zone would stop all writes. 'turnstile node list' names it. Run nodes that may vote in three zones."
      - alert: TurnstileMemberDown
        expr: max(turnstile_cluster_members_down) > 0
        for: 1m
        annotations:
          summary: "{{ $value }} members do not answer the sequencer. Start them, or run 'turnstile node remove'."
      - alert: TurnstileDiskSpaceLow
        expr: turnstile_disk_free_bytes < clamp_min(turnstile_storage_disk_bytes / 8, 2^30)
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B of free disk space"
      - alert: TurnstileDamagedFile
        expr: |
          increase(turnstile_storage_damage_reports_total[1h]) > 0
          or (turnstile_storage_damage_reports_total > 0 unless turnstile_storage_damage_reports_total offset 1h)
        annotations:
          summary: "{{ $labels.instance }} has found a damaged file. It copies that shard again if it can; check its log and its disk."
      - alert: TurnstileArchiveLag
        expr: max(turnstile_archive_lag_seconds) > 30
        for: 30s
        annotations:
          summary: "The log archive is {{ $value | humanizeDuration }} behind. Start 'turnstile log archive', or run 'turnstile log release'."
      - alert: TurnstileReplicationSlotLag
        expr: max by (slot) (turnstile_replication_slot_lag_seconds) > 300 unless on (slot) turnstile_replication_slot_lost == 1
        for: 30s
        annotations:
          summary: "Replication slot {{ $labels.slot }} is {{ $value | humanizeDuration }} behind. Start its consumer, or drop the slot."
      - alert: TurnstileReplicationSlotLost
        expr: max by (slot) (turnstile_replication_slot_lost) == 1
        annotations:
          summary: "Replication slot {{ $labels.slot }} is lost. Drop it, and repeat its consumer's initial copy."
      - alert: TurnstileSubscriptionLag
        expr: min by (subscription) (turnstile_subscription_lag_seconds) > 900 or max by (subscription) (turnstile_subscription_failures) > 0
        for: 2m
        annotations:
          summary: "Subscription {{ $labels.subscription }} fails or is behind, and its source keeps log for it. See pg_stat_subscription."
      - alert: TurnstileCertificateExpiring
        expr: turnstile_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days, or has expired"
      - alert: TurnstileSecretsNotReloaded
        expr: turnstile_secrets_reload_failed == 1
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} keeps its previous users or certificate. Its log says why."
      - alert: TurnstileFailedLogins
        expr: sum(increase(turnstile_login_failures_total[5m])) > 20
        annotations:
          summary: "Many logins fail. The nodes' logs name the users and clients."
