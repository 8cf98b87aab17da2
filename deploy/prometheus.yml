# Scrapes the pods of the Helm release freshet in the namespace default.
# Elsewhere, list the admin ports under static_configs.
rule_files: [alerts.yml]

scrape_configs:
  - job_name: freshet
    scrape_interval: 15s
    scheme: https
    tls_config: {ca_file: /etc/freshet/tls/ca.crt, server_name: freshet.default.svc}
    # From `freshet token --metrics --expires-in 90d`. The file is read again at each scrape.
    authorization: {credentials_file: /etc/freshet/token}
    dns_sd_configs:
      - {names: [freshet-nodes.default.svc.cluster.local], type: A, port: 4438}
