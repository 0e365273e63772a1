# In each case all is well, or nearly, for two minutes, and then it is not.
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - interval: 5s
    input_series:
      - { series: 'kestrel_controller_slot_seconds_count{instance="c0"}', values: 0+10x24 240+0x40 }
    alert_rule_test:
      - { alertname: KestrelNoPlans, eval_time: 2m }
      - alertname: KestrelNoPlans
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "No controller is making plans, so every viewer is on the lowest rung." }

  # Prometheus begins to scrape after 10 s, and no controller ever answers.
  - interval: 5s
    input_series:
      - { series: 'up{job="kestrel",instance="c0"}', values: _ _ 0+0x20 }
    alert_rule_test:
      - { alertname: KestrelNoPlans, eval_time: 15s }
      - alertname: KestrelNoPlans
        eval_time: 30s
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "No controller is making plans, so every viewer is on the lowest rung." }

  - interval: 5s
    input_series:
      - { series: 'kestrel_controller_viewers{instance="c0"}', values: 9000+0x64 }
      - { series: 'kestrel_controller_stalls_total{instance="c0"}', values: 0+600x24 15400+1000x39 }
      - { series: 'kestrel_controller_stalls_total{instance="c1"}', values: 0+600x24 15400+1000x39 }
    alert_rule_test:
      - { alertname: KestrelFansStalled, eval_time: 2m }
      - alertname: KestrelFansStalled
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "Over 1% of viewers are stalled." }

  - interval: 5s
    input_series:
      - { series: 'kestrel_controller_waiting_viewers{instance="c0"}', values: 0+0x24 40+0x39 }
    alert_rule_test:
      - { alertname: KestrelFansWithoutCapacity, eval_time: 2m }
      - alertname: KestrelFansWithoutCapacity
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "40 viewers are told to wait for capacity." }

  - interval: 5s
    input_series:
      - { series: 'up{job="kestrel",instance="o0"}', values: 1+0x64 }
      - { series: 'kestrel_origin_published_total{instance="o0",feed="main"}', values: 0+2x24 48+0x39 }
      - { series: 'kestrel_origin_published_total{instance="o1",feed="main"}', values: 0+2x5 10+0x58 }
    alert_rule_test:
      - { alertname: KestrelFeedStopped, eval_time: 2m }
      - alertname: KestrelFeedStopped
        eval_time: 5m
        exp_alerts:
          - exp_labels: { feed: main, severity: page }
            exp_annotations: { summary: "The camera main has stopped." }

  # Prometheus is down from 55 s to 80 s, and the camera runs on.
  - interval: 5s
    input_series:
      - { series: 'up{job="kestrel",instance="o0"}', values: 1+0x11 _x4 1+0x20 }
      - { series: 'kestrel_origin_published_total{instance="o0",feed="net"}', values: 0+2x11 _x4 32+2x20 }
    alert_rule_test:
      - { alertname: KestrelFeedStopped, eval_time: 75s }
      - { alertname: KestrelFeedStopped, eval_time: 80s }
      - { alertname: KestrelFeedStopped, eval_time: 85s }

  # The origin restarts, and the camera does not come back.
  - interval: 5s
    input_series:
      - { series: 'up{job="kestrel",instance="o0"}', values: 1+0x64 }
      - { series: 'kestrel_origin_published_total{instance="o0",feed="net"}', values: 0+2x24 stale }
    alert_rule_test:
      - { alertname: KestrelFeedStopped, eval_time: 2m }
      - alertname: KestrelFeedStopped
        eval_time: 5m
        exp_alerts:
          - exp_labels: { feed: net, severity: page }
            exp_annotations: { summary: "The camera net has stopped." }

  - interval: 5s
    input_series:
      - { series: 'up{job="kestrel",instance="c0"}', values: 1+0x21 0 0 0 1 0+0x38 }
    alert_rule_test:
      - { alertname: KestrelNodeDown, eval_time: 2m }
      - alertname: KestrelNodeDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: { job: kestrel, instance: c0, severity: page }
            exp_annotations: { summary: "c0 does not answer." }

  - interval: 5s
    input_series:
      - { series: 'up{job="kestrel",instance="c1"}', values: 1+0x64 }
      - { series: 'kestrel_ready{role="controller",node="c1"}', values: 1+0x24 0+0x39 }
      - { series: 'kestrel_ready{role="link",node="L0"}', values: 1+0x24 0+0x39 }
    alert_rule_test:
      - { alertname: KestrelNodeNotReady, eval_time: 2m }
      - alertname: KestrelNodeNotReady
        eval_time: 5m
        exp_alerts:
          - exp_labels: { role: controller, node: c1, severity: page }
            exp_annotations: { summary: "The controller c1 is running but not ready." }

  - interval: 5s
    input_series:
      - { series: 'kestrel_hall_link_trouble{link="L0",state="degraded"}', values: _x24 1+0x40 }
      - { series: 'kestrel_hall_link_trouble{link="L1",state="draining"}', values: 1+0x64 }
    alert_rule_test:
      - { alertname: KestrelLinkDegraded, eval_time: 2m }
      - alertname: KestrelLinkDegraded
        eval_time: 5m
        exp_alerts:
          - exp_labels: { link: L0, severity: warn }
            exp_annotations: { summary: "L0 carries much less than the venue file says." }

  - interval: 5s
    input_series:
      - { series: 'kestrel_controller_slot_seconds_bucket{le="0.25"}', values: 0+10x24 245+5x39 }
      - { series: 'kestrel_controller_slot_seconds_bucket{le="0.5"}', values: 0+10x64 }
      - { series: 'kestrel_controller_slot_seconds_bucket{le="+Inf"}', values: 0+10x64 }
    alert_rule_test:
      - { alertname: KestrelSlotsSlow, eval_time: 2m }
      - alertname: KestrelSlotsSlow
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: warn }
            exp_annotations: { summary: "One plan in ten takes over half a slot." }

  - interval: 5s
    input_series:
      - { series: 'kestrel_controller_takeovers_total{instance="c0"}', values: 0+0x10 1+0x13 2+1x39 }
    alert_rule_test:
      - { alertname: KestrelLeaderFlapping, eval_time: 2m }
      - alertname: KestrelLeaderFlapping
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: warn }
            exp_annotations: { summary: "The leader keeps changing." }

  - interval: 5s
    input_series:
      - { series: 'kestrel_link_refused_tickets_total{instance="L0"}', values: 0+5x24 220+100x39 }
    alert_rule_test:
      - { alertname: KestrelTicketsRefused, eval_time: 2m }
      - alertname: KestrelTicketsRefused
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: warn }
            exp_annotations: { summary: "Links are refusing many tickets." }

  - interval: 5s
    input_series:
      - { series: 'kestrel_certificate_expiry_timestamp_seconds{instance="L0"}', values: 1814600+0x64 }
    alert_rule_test:
      - { alertname: KestrelCertificateExpiring, eval_time: 2m }
      - alertname: KestrelCertificateExpiring
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: warn }
            exp_annotations: { summary: "A certificate runs out within three weeks." }

  - interval: 5s
    input_series:
      - { series: 'kestrel_controller_waiting_for{instance="c0",missing="c1"}', values: 0+0x21 1 1 0+0x40 }
      - { series: 'kestrel_controller_waiting_for{instance="c0",missing="c2"}', values: 0+0x24 1+0x39 }
      - { series: 'kestrel_controller_waiting_for{instance="c1",missing="c2"}', values: 0+0x24 1+0x39 }
    alert_rule_test:
      - { alertname: KestrelControllersWaiting, eval_time: 2m }
      - alertname: KestrelControllersWaiting
        eval_time: 5m
        exp_alerts:
          - exp_labels: { missing: c2, severity: page }
            exp_annotations:
              summary: >-
                The controllers wait for c2, which may hold the only copy of a plan or a drain, since they
                cannot prove that their own disks are not old, as after a restart of a machine or a long stop of them all.
                Bring it back, and erase no disk.
                Or, if a majority is running, switch it off and run `kestrel resume` on one of them.

  - interval: 5s
    input_series:
      - { series: 'kestrel_controller_loss_timestamp_seconds{instance="c0"}', values: 0+0x24 125+0x800 }
      - { series: 'kestrel_controller_loss_timestamp_seconds{instance="c1"}', values: 0+0x825 }
    alert_rule_test:
      - { alertname: KestrelPlansMayBeLost, eval_time: 2m }
      - alertname: KestrelPlansMayBeLost
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: warn }
            exp_annotations: { summary: "The controllers went on from a store that may have lost plans. Check the drains." }
      - { alertname: KestrelPlansMayBeLost, eval_time: 65m }

  - interval: 1m
    input_series:
      - { series: 'kestrel_controller_witness_failing{instance="c0",witness="o0"}', values: 0+0x6 }
      - { series: 'kestrel_controller_witness_failing{instance="c1",witness="o0"}', values: 1+0x6 }
      - { series: 'kestrel_controller_witness_failing{instance="c0",witness="encoder"}', values: 0 0 1+0x4 }
    alert_rule_test:
      - { alertname: KestrelWitnessDown, eval_time: 2m }
      - alertname: KestrelWitnessDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: { witness: encoder, severity: warn }
            exp_annotations: { summary: "No controller reaches the witness encoder. If another machine fails, drains may not be confirmed." }

  - interval: 5s
    input_series:
      - { series: 'kestrel_hall_edge_state{edge="e0",state="up"}', values: 1+0x20 _ _ 1+0x40 }
      - { series: 'kestrel_hall_edge_state{edge="e0",state="down"}', values: _x21 1 1 stale }
      - { series: 'kestrel_hall_edge_state{edge="e1",state="up"}', values: 1+0x10 _x5 1 _x5 1 _x5 }
      - { series: 'kestrel_hall_edge_state{edge="e1",state="unreachable"}', values: _x11 1+0x4 _ 1+0x4 _ 1+0x4 }
      - { series: 'kestrel_hall_edge_state{edge="e2",state="draining"}', values: 1+0x750 }
      - { series: 'kestrel_hall_link_trouble{link="L0",state="unreachable"}', values: 1+0x30 }
      - { series: 'process_open_fds{job="kestrel",instance="e0"}', values: 0+50x20 }
      - { series: 'process_max_fds{job="kestrel",instance="e0"}', values: 1024+0x20 }
    alert_rule_test:
      - { alertname: KestrelEdgeOutOfService, eval_time: 1m }
      - alertname: KestrelEdgeOutOfService
        eval_time: 2m10s
        exp_alerts:
          - exp_labels: { edge: e1, state: unreachable, severity: page }
            exp_annotations: { summary: "The edge e1 is out of service: unreachable." }
      - { alertname: KestrelEdgeLeftDrained, eval_time: 59m }
      - alertname: KestrelEdgeLeftDrained
        eval_time: 61m
        exp_alerts:
          - exp_labels: { edge: e2, severity: warn }
            exp_annotations: { summary: "The edge e2 has been drained for an hour." }
      - alertname: KestrelLinkUnreachable
        eval_time: 1m
        exp_alerts:
          - exp_labels: { link: L0, severity: warn }
            exp_annotations: { summary: "Phones get nothing over L0." }
      - { alertname: KestrelShortOfFiles, eval_time: 50s }
      - alertname: KestrelShortOfFiles
        eval_time: 80s
        exp_alerts:
          - exp_labels: { job: kestrel, instance: e0, severity: warn }
            exp_annotations: { summary: "e0 has too few files left to take the phones of an edge that fails." }

  - interval: 1m
    input_series:
      - { series: kestrel_controller_viewers, values: 1000+0x6 }
      - { series: kestrel_hall_unlocated_viewers, values: 40 40 40 900+0x3 }
    alert_rule_test:
      - { alertname: KestrelFansUnlocated, eval_time: 2m }
      - alertname: KestrelFansUnlocated
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "900 viewers on the Wi-Fi are on no known radio." }

  # An encoder is short of processor time, and its fans' stalls are all short. Another camera is only off the air.
  - interval: 5s
    input_series:
      - { series: 'kestrel_hall_camera_speed_ratio{feed="main"}', values: 1+0x24 0.56+0x39 }
      - { series: 'kestrel_hall_camera_speed_ratio{feed="net"}', values: 1+0x24 0+0x39 }
      - { series: 'kestrel_controller_viewers{instance="c0"}', values: 9000+0x64 }
      - { series: 'kestrel_hall_stalling_viewers{instance="c0"}', values: 20+0x24 4000+0x39 }
    alert_rule_test:
      - { alertname: KestrelCameraFallingBehind, eval_time: 2m }
      - { alertname: KestrelFansStalled, eval_time: 2m }
      - alertname: KestrelCameraFallingBehind
        eval_time: 3m
        exp_alerts:
          - exp_labels: { feed: main, severity: page }
            exp_annotations: { summary: "The camera main runs at 56% of real time, so its fans stall." }
      - alertname: KestrelFansStalled
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "Over 1% of viewers are stalled." }

  # One hole is filled at once, and the next never.
  - interval: 5s
    input_series:
      - { series: 'kestrel_hall_camera_missing_seconds{feed="main"}', values: 0+0x22 4 0 6+0x5 0+0x99 }
      - { series: 'kestrel_hall_camera_lost_seconds{feed="main"}', values: 0+0x30 6+0x59 0+0x39 }
    alert_rule_test:
      - { alertname: KestrelFootageMissing, eval_time: 2m }
      - { alertname: KestrelFootageLost, eval_time: 2m25s }
      - alertname: KestrelFootageMissing
        eval_time: 2m25s
        exp_alerts:
          - exp_labels: { feed: main, severity: warn }
            exp_annotations: { summary: "6 s of main has not reached the origins, and will soon be lost." }
      - alertname: KestrelFootageLost
        eval_time: 3m
        exp_alerts:
          - exp_labels: { feed: main, severity: page }
            exp_annotations: { summary: "6 s of main never reached the origins. No replay can show it." }
      - { alertname: KestrelFootageLost, eval_time: 10m }
