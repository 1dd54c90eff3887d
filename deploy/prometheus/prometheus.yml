# Scrapes one cluster whose cluster.toml has metrics_host = "0.0.0.0" and metrics_base_port = 9400.
# The alerts group by job, so give each cluster a job whose name starts with "slotlog".
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: slotlog
    static_configs:
      - targets: ["10.0.0.1:9400", "10.0.0.2:9401", "10.0.0.3:9402"]

  # A market has one job per partition, and a `market` label. Partition K adds 3 * K to the ports.
  # - job_name: slotlog-equities-1
  #   static_configs:
  #     - targets: ["10.0.0.4:9403", "10.0.0.5:9404", "10.0.0.6:9405"]
  #       labels: {market: equities}

  # The gateways, each with `--metrics 0.0.0.0:9410`. Their job's name starts with "gateway-slotlog".
  - job_name: gateway-slotlog
    static_configs:
      - targets: ["10.0.0.7:9410"]
