# All is well for 5 minutes, and then everything goes wrong.
rule_files: [../../../../deploy/prometheus/alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'entente_import_lag_seconds{network="n", partner="p"}', values: "2x5 700+60x60"}
      - {series: 'up{job="entente", instance="a"}', values: "1x5 0x60"}
      - {series: 'entente_partitions_behind{instance="b"}', values: "0x5 9x60"}
      - {series: 'entente_peers_down{network="n"}', values: "0x5 1x60"}
      - {series: 'entente_stamp_width_seconds_bucket{network="n", le="300"}', values: "0+10x5 50x60"}
      - {series: 'entente_stamp_width_seconds_count{network="n"}', values: "0+10x5 50x60"}
      - {series: 'entente_stamp_unbounded_total{network="n"}', values: "0x5 0+10x60"}
      - {series: 'entente_time_width_seconds{network="n"}', values: "0x66"}
      - {series: 'entente_time_alarms{network="n"}', values: "0x5 1x60"}
      - {series: 'entente_contested_facts{network="n"}', values: "0x5 600x60"}
      - {series: 'entente_partitions{network="n"}', values: "128x66"}
      - {series: 'entente_disk_size_bytes{instance="b"}', values: "1000x66"}
      - {series: 'entente_disk_free_bytes{instance="b"}', values: "900x5 900-5x60"}
      - {series: 'entente_gateway_up{network="n", gateway="g"}', values: "1x5 0x60"}
      - {series: 'entente_webhook_failing_seconds{network="n", hook="h"}', values: "0x5 0+60x60"}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 5m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - {labels: '{alertname="EntenteImportLag"}', value: 1}
          - {labels: '{alertname="EntenteStoreDown"}', value: 1}
          - {labels: '{alertname="EntenteReplicaBehind"}', value: 1}
          - {labels: '{alertname="EntentePeersDown"}', value: 1}
          - {labels: '{alertname="EntenteWideIntervals"}', value: 1}
          - {labels: '{alertname="EntenteClockTrouble"}', value: 1}
          - {labels: '{alertname="EntenteManyContested"}', value: 1}
          - {labels: '{alertname="EntenteDiskFilling"}', value: 1}
          - {labels: '{alertname="EntenteGatewayDown"}', value: 1}
          - {labels: '{alertname="EntenteWebhookFailing"}', value: 1}
