global:
  # The default of one minute would miss an outage of nearly two.
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: turnstile
    scrape_interval: 5s
    scheme: https
    tls_config: &tls
      ca_file: /etc/prometheus/turnstile/ca.crt
      server_name: turnstile-node
    basic_auth: &login
      username: reader
      password_file: /etc/prometheus/turnstile/reader-password
    # Each of these lists all members, so replicas are scraped from their join until their removal.
    http_sd_configs:
      - {url: "https://db1.example.com:8432/prometheus-targets", refresh_interval: 10s, tls_config: *tls, basic_auth: *login}
      - {url: "https://db2.example.com:8432/prometheus-targets", refresh_interval: 10s, tls_config: *tls, basic_auth: *login}
      - {url: "https://db3.example.com:8432/prometheus-targets", refresh_interval: 10s, tls_config: *tls, basic_auth: *login}
