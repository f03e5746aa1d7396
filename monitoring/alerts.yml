# Alerts on the files in TAKETURNS_STATUS_DIR, as node_exporter's textfile collector serves them. See docs/status.md.
groups:
  - name: taketurns
    rules:
      # A killed process leaves its last file behind, so every alert asks for a fresh one.
      - record: taketurns:live
        expr: taketurns_rank_running == 1 and time() - taketurns_rank_written_timestamp_seconds < 90
      - record: taketurns:waiting:rate2m
        expr: rate(taketurns_rank_waiting_seconds_total[2m]) and rate(taketurns_rank_collectives_total[2m]) > 0 and taketurns:live
      # Beside ranks, a process without a number is a spare, a transfer or an excluded rank. Nobody waits for it.
      - record: taketurns:member
        expr: taketurns:live{rank!=""} or taketurns:live unless on (training_job, run) taketurns:live{rank!=""}
      # A process with both a group and the NCCL plugin has two sets of series. These two join them.
      - record: taketurns:current_wait
        expr: max by (training_job, run, host, rank, pid) (taketurns_rank_current_wait_seconds and taketurns:member)
      - record: taketurns:inactive
        expr: min by (training_job, run, host, rank, pid) (taketurns_rank_inactive_seconds and taketurns:member)
      - record: taketurns:long_wait
        expr: taketurns_rank_awaiting_seconds > 15 and on (host, process) taketurns:live
      - alert: TaketurnsRankHung
        expr: >-
          taketurns:live and on (training_job, run, host, rank, pid) (taketurns:current_wait == 0 and taketurns:inactive > 15)
          and (taketurns:live and on (training_job, run) taketurns:long_wait{awaited=~"any|data"}
          or taketurns:live and on (training_job, run) taketurns:long_wait{awaited="subgroup"}
          unless on (training_job, run) taketurns:inactive{rank!=""} < 15
          or taketurns:live and on (training_job, run, rank) label_replace(count by (training_job, run, awaited) (taketurns:long_wait), "rank", "$1", "awaited", "(.*)"))
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.training_job }} waits for rank {{ $labels.rank }} on {{ $labels.host }}, which has not made its call."
      - alert: TaketurnsAllRanksWait
        expr: >-
          taketurns:current_wait and on (training_job, run) min by (training_job, run) (taketurns:current_wait) > 15
          unless on (training_job, run) taketurns:long_wait{awaited="data"}
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: "Every rank of {{ $labels.training_job }} waits. It is in a deadlock, or has lost a rank."
      - alert: TaketurnsPeerSilent
        expr: taketurns_peer_silent == 1 and on (host, process) taketurns:live
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "In {{ $labels.training_job }}, rank {{ $labels.peer_rank }} at {{ $labels.peer }} is frozen, dead or cut off."
      - alert: TaketurnsStraggler
        expr: >-
          (1 - taketurns:waiting:rate2m) - on (training_job, run) group_left
          1.06 * quantile by (training_job, run) (0.25, 1 - taketurns:waiting:rate2m) > 0.005
          unless on (training_job, run) sum by (training_job, run) (rate(taketurns_rank_unawaited_collectives_total[2m]))
          > 0.75 * sum by (training_job, run) (rate(taketurns_rank_collectives_total[2m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.training_job }} usually waits for rank {{ $labels.rank }} on {{ $labels.host }}."
      - alert: TaketurnsLossyPath
        expr: rate(taketurns_peer_lost_bytes_total[2m]) / (rate(taketurns_peer_sent_bytes_total[2m]) > 1e4) > 0.003
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The path from {{ $labels.host }} to {{ $labels.peer_host }} loses {{ $value | humanizePercentage }} of its packets."
      - alert: TaketurnsNicDown
        expr: taketurns_rank_nics_down > 0 and taketurns:live
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A NIC of {{ $labels.host }} does not work."
