groups:
  - name: entente
    rules:
      # Every partition is on equally many stores, so this is exact while all are up and agree.
      - record: network:entente_contested_facts:estimate
        expr: 256 * sum by (network) (entente_contested_facts) / sum by (network) (entente_partitions)

      # One alert for each alarm of a node. Its severity is the alarm's own.
      - alert: EntenteAlarm
        expr: max by (network, kind, subject, severity) (entente_alarm_raised) == 1
        for: 1m
        annotations:
          summary: "{{ $labels.network }}: {{ $labels.kind }} ({{ $labels.subject }}). `entente status` says where, and what to do."

      - alert: EntenteImportLag
        expr: max by (network, partner) (entente_import_lag_seconds) > 600
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.network }} is over 10 minutes behind {{ $labels.partner }}. Run `entente link test`."

      - alert: EntenteStoreDown
        expr: up{job="entente"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: EntenteReplicaBehind
        expr: entente_partitions_behind > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is still catching up on {{ $value }} partitions."

      - alert: EntentePeersDown
        expr: max by (network) (entente_peers_down) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Some stores of {{ $labels.network }} cannot reach others, so fewer copies are being made."

      # A batch with no lower bound is in no bucket.
      - alert: EntenteWideIntervals
        expr: >
          sum by (network) (rate(entente_stamp_width_seconds_bucket{le=~"300|300.0"}[15m]))
          < 0.5 * sum by (network) (rate(entente_stamp_width_seconds_count[15m]) + rate(entente_stamp_unbounded_total[15m]))
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Half of new reports are dated to no better than 5 minutes, so more facts will be contested."

      - alert: EntenteClockTrouble
        expr: max by (network) (entente_time_width_seconds > 1 or entente_time_alarms > 0)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The time of {{ $labels.network }} is uncertain. GET /v1/node has the cause."

      - alert: EntenteManyContested
        expr: network:entente_contested_facts:estimate > 1000
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Over 1,000 facts await a decision."

      - alert: EntenteDiskFilling
        expr: entente_disk_free_bytes < 0.1 * entente_disk_size_bytes or predict_linear(entente_disk_free_bytes[1h], 6 * 3600) < 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nine tenths full, or will be full within 6 hours."

      - alert: EntenteDiskFailing
        expr: max_over_time(entente_disk_failing[2m]) == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} refuses writes, or has hung. GET /v1/node has the cause."

      - alert: EntenteGatewayDown
        expr: max by (network, gateway) (entente_gateway_up) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "No store reaches {{ $labels.gateway }}."

      - alert: EntenteWebhookFailing
        expr: max by (network, hook) (entente_webhook_failing_seconds) > 300
        labels: {severity: page}
        annotations:
          summary: "Escalations are not reaching {{ $labels.hook }}. Run `entente webhook list`."
