# Prometheus rules for one cluster, scraped as the job "freshet". The thresholds are starting points
# for a store that answers in 30 to 150 ms. docs/promises.md says what to do in each failure.
groups:
  - name: freshet-data
    rules:
      - alert: FreshetShardsStopped
        expr: max(freshet_cluster_shards{state="stopped"}) > 0
        labels: {severity: page}
        annotations:
          summary: A dead node's WAL has lost a batch, and its shards are stopped until it is restored or an operator resumes them.
      - alert: FreshetWorkQuarantined
        expr: max(freshet_cluster_quarantined_jobs) > 0
        labels: {severity: page}
        annotations:
          summary: Nodes keep dying during a recovery, adoption or compaction. See `freshet cluster status`.
      - alert: FreshetShardsDamaged
        expr: max(freshet_cluster_damaged_shards) > 0
        labels: {severity: page}
        annotations:
          summary: Compaction has met a damaged object. `freshet cluster status` names it.
      - alert: FreshetDataDamaged
        expr: sum(increase(freshet_refusals_total{reason="damaged"}[10m])) > 0
        labels: {severity: page}
        annotations:
          summary: Clients have asked for data that is lost or damaged. `freshet verify` names the objects.
      - alert: FreshetChecksumsFailing
        expr: increase(freshet_events_total{event="checksum_failed"}[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.instance }} has read wrong bytes from the store. None were served.'
      # Suits a daily backup. The series comes from `freshet backup --metrics-file`.
      - alert: FreshetBackupOld
        expr: time() - max(freshet_backup_timestamp_seconds) > 26 * 3600 or absent(freshet_backup_timestamp_seconds)
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: No backup is known from the last 26 hours.

  - name: freshet-service
    rules:
      - alert: FreshetNoNodeReady
        expr: absent(freshet_ready == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No node takes requests.
      - alert: FreshetShardsOwnerless
        expr: max(freshet_cluster_shards{state="ownerless"}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Some shards have had no owner for a minute. A failover should take seconds.
      - alert: FreshetRefusing
        expr: |
          sum(rate(freshet_refusals_total[5m]))
            / (sum(rate(freshet_requests_total[5m])) + sum(rate(freshet_batch_items_total[5m]))) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: '{{ $value | humanizePercentage }} of calls are refused. If the reason is "cpu", "memory" or "link", add nodes; if it is "log", look at the store and the database.'
      - alert: FreshetAppendsSlow
        expr: histogram_quantile(0.99, sum by (le, call) (rate(freshet_request_duration_seconds_bucket{call=~"append|batch"}[5m]))) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The p99 of {{ $labels.call }} calls is {{ $value | humanizeDuration }}. Unless the store's PUTs are as slow, the nodes lack CPU.

  - name: freshet-dependencies
    rules:
      - alert: FreshetGroupBehind
        expr: min by (group) (freshet_group_lag_seconds) > 300
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The workers of {{ $labels.group }} are {{ $value | humanizeDuration }} behind. See `freshet group status`.
      - alert: FreshetDatabaseSilent
        expr: freshet_database_silence_seconds > 30
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.instance }} gets no answer from the database to its reads, heartbeats or commits. No failover can happen without it.'
      - alert: FreshetLogStalled
        expr: freshet_log_lag_seconds > 10 or freshet_store_silence_seconds > 10
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.instance }} gets no answer from the store, and so acknowledges nothing.'
      - alert: FreshetLogBucketLost
        expr: freshet_working_log_buckets < freshet_log_buckets
        for: 5m
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.instance }} cannot use one of its log buckets. If the bucket has come back empty, restart the node.'
      - alert: FreshetStoreCongested
        expr: rate(freshet_events_total{event="store_congested"}[5m]) > 0.1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.instance }} finds the store short of bandwidth. Appends are slower, and compaction may fall behind.'
      - alert: FreshetStoreFailing
        expr: sum(rate(freshet_store_requests_total{outcome=~"failed|throttled"}[5m])) / sum(rate(freshet_store_requests_total[5m])) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The store fails {{ $value | humanizePercentage }} of its requests.

  - name: freshet-nodes
    rules:
      - alert: FreshetNodeDown
        expr: up{job="freshet"} == 0 or freshet_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.instance }} is down or cannot join.'
      - alert: FreshetNodesFlapping
        expr: sum(increase(freshet_events_total{event="rejoined"}[15m])) > 2
        labels: {severity: ticket}
        annotations:
          summary: Running nodes keep being sealed. Look for pauses, CPU throttling or a bad network.
      - alert: FreshetLogMemoryFilling
        expr: freshet_memory_bytes{pool="log"} / freshet_memory_limit_bytes{pool="log"} > 0.5
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Checkpoints on {{ $labels.instance }} are behind. When this pool is full, appends get 429.
      - alert: FreshetMergesBehind
        expr: freshet_runs / (freshet_shards > 0) > 60
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: Shards on {{ $labels.instance }} have {{ $value | humanize }} runs each, so cold reads slow down. Compaction needs spare CPU.
      - alert: FreshetFilesRunningOut
        expr: process_open_fds{job="freshet"} / process_max_fds{job="freshet"} > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.instance }} is near its limit of connections, and could not take a dead node''s clients.'
