scrape_configs:
  - job_name: fedvault
    scrape_interval: 30s
    scrape_timeout: 25s
    static_configs:
      - targets: ["127.0.0.1:7390"]

rule_files:
  - alerts.yml
