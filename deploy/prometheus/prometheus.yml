# Scrapes a secured fleet. docs/operate/monitoring.md says how to create the two files that it names.
global:
  scrape_interval: 10s
  scrape_timeout: 5s
  evaluation_interval: 10s

rule_files:
  - rules.yml

scrape_configs:
  - job_name: lodestar
    scheme: https
    authorization:
      type: Bearer
      credentials_file: lodestar-token
    tls_config:
      ca_file: lodestar-ca.pem
      server_name: lodestar.internal
    # `lodestar status-page` lists every process, with the labels instance, role and region.
    http_sd_configs:
      - url: https://localhost:7441/v1/targets
        refresh_interval: 20s
        authorization:
          type: Bearer
          credentials_file: lodestar-token
        tls_config:
          ca_file: lodestar-ca.pem
          server_name: lodestar.internal
