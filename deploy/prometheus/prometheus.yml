# Scrape every node's `ops` address under the job kestrel.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: kestrel
    static_configs:
      - targets:
          - c0.hall.example:7109
          - c1.hall.example:7109
          - c2.hall.example:7109
          - o0.hall.example:7209
          - o1.hall.example:7209
          - north-1.hall.example:7309
          - north-2.hall.example:7309
