# Scrape every node's `ops` address under the job kestrel.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: kestrel
    static_configs:
      - targets:
          - server0.hall.example:7109
          - server1.hall.example:7109
          - server2.hall.example:7109
          - server0.hall.example:7209
          - server1.hall.example:7209
          - server0.hall.example:7309
          - server1.hall.example:7309
          - server2.hall.example:7309
