# Prometheus for one cluster. See docs/monitoring.md.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: puckett
    scheme: https
    tls_config: &tls
      ca_file: /etc/prometheus/puckett/ca.pem
    authorization: &token
      type: Bearer
      credentials_file: /etc/prometheus/puckett/read.token
    # Any node or gateway lists all nodes, so the scrapes follow moves. Prometheus keeps the last list while it is down.
    http_sd_configs:
      - url: https://gateway1:7399/metrics/targets
        refresh_interval: 15s
        tls_config: *tls
        authorization: *token

  - job_name: puckett-gateway
    scheme: https
    tls_config: *tls
    authorization: *token
    static_configs:
      - targets: [gateway1:7399, gateway2:7399]

  # Any agent lists all, two ports below the base port. Delete this job in a cluster without agents.
  - job_name: puckett-agent
    scheme: https
    tls_config: *tls
    authorization: *token
    http_sd_configs:
      - {url: "https://host1:7398/metrics/targets", tls_config: *tls, authorization: *token}
      - {url: "https://host2:7398/metrics/targets", tls_config: *tls, authorization: *token}
