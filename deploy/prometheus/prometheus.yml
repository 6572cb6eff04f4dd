# Scrapes one cluster. For several, repeat both jobs under other names, each with its own `cluster` and token.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  # Standbys too: any of them may come to lead.
  - job_name: lockstep-coordinators
    authorization:
      credentials_file: token # (umask 077; lockstep token --store URL > token)
    static_configs:
      - targets: ["alpha:7080", "beta:7080"]
        labels: {cluster: crawl, role: coordinator}

  # Only if the workers are given --http. No alert needs them.
  - job_name: lockstep-workers
    authorization:
      credentials_file: token
    static_configs:
      - targets: ["gamma:7081"]
        labels: {cluster: crawl, role: worker}
