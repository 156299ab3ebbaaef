# Scrapes one network. docs/operator.md says how to get the token.
global:
  scrape_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: entente
    scheme: https
    tls_config: {ca_file: /etc/prometheus/entente-ca.pem}
    authorization: {credentials_file: /etc/prometheus/entente-token}
    static_configs:
      - targets: ["store-1.example:7400", "store-2.example:7400", "store-3.example:7400"]

  # Each of these stores answers for every gateway, so two are enough.
  - job_name: entente-gateways
    metrics_path: /metrics/gateways
    scheme: https
    tls_config: {ca_file: /etc/prometheus/entente-ca.pem}
    authorization: {credentials_file: /etc/prometheus/entente-token}
    static_configs:
      - targets: ["store-1.example:7400", "store-2.example:7400"]
