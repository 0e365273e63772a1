# docs/operating.md says what to do about each. `page` means that fans notice, or will at the next fault.
groups:
  - name: kestrel
    rules:
      - alert: KestrelNoPlans
        # No rate counts as 0, once Prometheus has scraped often enough to have had one.
        expr: |
          (sum(rate(kestrel_controller_slot_seconds_count[20s])) or 0 * (max(count_over_time(up{job="kestrel"}[20s])) > 1)) == 0
        for: 10s
        labels: { severity: page }
        annotations: { summary: "No controller is making plans, so every viewer is on the lowest rung." }

      - alert: KestrelControllersWaiting
        expr: max by (missing) (kestrel_controller_waiting_for) == 1
        for: 15s
        labels: { severity: page }
        annotations:
          summary: >-
            The controllers wait for {{ $labels.missing }}, which may hold the only copy of a plan or a drain, since they
            cannot prove that their own disks are not old, as after a restart of a machine or a long stop of them all.
            Bring it back, and erase no disk.
            Or, if a majority is running, switch it off and run `kestrel resume` on one of them.

      - alert: KestrelPlansMayBeLost
        expr: time() - max(kestrel_controller_loss_timestamp_seconds > 0) < 3600
        labels: { severity: warn }
        annotations: { summary: "The controllers went on from a store that may have lost plans. Check the drains." }

      - alert: KestrelWitnessDown
        expr: min by (witness) (kestrel_controller_witness_failing) == 1
        for: 2m
        labels: { severity: warn }
        annotations: { summary: "No controller reaches the witness {{ $labels.witness }}. If another machine fails, drains may not be confirmed." }

      - alert: KestrelFansStalled
        # Every controller hears every report, hence max. One stalled viewer adds 2 a second.
        # The second part has those whose stalls are each shorter than a slot.
        expr: |
          max(rate(kestrel_controller_stalls_total[30s])) / 2 > 0.01 * clamp_min(sum(kestrel_controller_viewers), 100)
          or max(kestrel_hall_stalling_viewers) > 0.01 * clamp_min(sum(kestrel_controller_viewers), 100)
        for: 15s
        labels: { severity: page }
        annotations: { summary: "Over 1% of viewers are stalled." }

      - alert: KestrelFansWithoutCapacity
        expr: sum(kestrel_controller_waiting_viewers) > 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $value }} viewers are told to wait for capacity." }

      - alert: KestrelFeedStopped
        # A feed that has been quiet for ten minutes is taken to be off the air on purpose. Origins that restart have no series for it.
        expr: |
          max by (feed) (increase(kestrel_origin_published_total[10m])) > 0
          unless max by (feed) (increase(kestrel_origin_published_total[20s])) > 0
          and on () max(count_over_time(up{job="kestrel"}[20s])) > 1
        for: 5s # by when a Prometheus that has restarted has scraped every node twice
        labels: { severity: page }
        annotations: { summary: "The camera {{ $labels.feed }} has stopped." }

      - alert: KestrelCameraFallingBehind
        # One that is very slow is off the air between its segments.
        expr: max by (feed) (max_over_time(kestrel_hall_camera_speed_ratio[15s])) > 0 < 1
        for: 10s
        labels: { severity: page }
        annotations: { summary: "The camera {{ $labels.feed }} runs at {{ $value | humanizePercentage }} of real time, so its fans stall." }

      - alert: KestrelFootageMissing
        expr: max by (feed) (kestrel_hall_camera_missing_seconds) > 0
        for: 10s
        labels: { severity: warn }
        annotations: { summary: "{{ $value }} s of {{ $labels.feed }} has not reached the origins, and will soon be lost." }

      - alert: KestrelFootageLost
        expr: max by (feed) (max_over_time(kestrel_hall_camera_lost_seconds[1m])) > 0
        labels: { severity: page }
        annotations: { summary: "{{ $value }} s of {{ $labels.feed }} never reached the origins. No replay can show it." }

      - alert: KestrelNodeDown
        expr: up{job="kestrel"} == 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} does not answer." }

      - alert: KestrelNodeNotReady
        # With no plans no link is ready, and KestrelNoPlans has said so.
        expr: kestrel_ready == 0 unless (kestrel_ready{role="link"} and on () ALERTS{alertname="KestrelNoPlans"})
        for: 30s
        labels: { severity: page }
        annotations: { summary: "The {{ $labels.role }} {{ $labels.node }} is running but not ready." }

      - alert: KestrelEdgeOutOfService
        # An edge that fails its phones is tried again now and then, and is up for those few seconds.
        expr: |
          sum by (edge, state) (count_over_time(kestrel_hall_edge_state{state!~"up|draining"}[1m]))
          > on (edge) group_left sum by (edge) (count_over_time(kestrel_hall_edge_state[1m])) / 2
        for: 10s
        labels: { severity: page }
        annotations: { summary: "The edge {{ $labels.edge }} is out of service: {{ $labels.state }}." }

      - alert: KestrelEdgeLeftDrained
        expr: max by (edge) (kestrel_hall_edge_state{state="draining"}) == 1
        for: 1h
        labels: { severity: warn }
        annotations: { summary: "The edge {{ $labels.edge }} has been drained for an hour." }

      - alert: KestrelShortOfFiles
        expr: process_open_fds{job="kestrel"} > 0.6 * process_max_fds{job="kestrel"}
        labels: { severity: warn }
        annotations: { summary: "{{ $labels.instance }} has too few files left to take the phones of an edge that fails." }

      - alert: KestrelLinkUnreachable
        expr: max by (link) (kestrel_hall_link_trouble{state="unreachable"}) == 1
        for: 30s
        labels: { severity: warn }
        annotations: { summary: "Phones get nothing over {{ $labels.link }}." }

      - alert: KestrelFansUnlocated
        expr: sum(kestrel_hall_unlocated_viewers) > 0.1 * clamp_min(sum(kestrel_controller_viewers), 50)
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $value }} viewers on the Wi-Fi are on no known radio." }

      - alert: KestrelLinkDegraded
        expr: max by (link) (kestrel_hall_link_trouble{state="degraded"}) == 1
        for: 1m
        labels: { severity: warn }
        annotations: { summary: "{{ $labels.link }} carries much less than the venue file says." }

      - alert: KestrelSlotsSlow
        expr: histogram_quantile(0.9, sum by (le) (rate(kestrel_controller_slot_seconds_bucket[1m]))) > 0.25
        for: 1m
        labels: { severity: warn }
        annotations: { summary: "One plan in ten takes over half a slot." }

      - alert: KestrelLeaderFlapping
        expr: sum(increase(kestrel_controller_takeovers_total[5m])) > 5
        labels: { severity: warn }
        annotations: { summary: "The leader keeps changing." }

      - alert: KestrelTicketsRefused
        expr: sum(rate(kestrel_link_refused_tickets_total[1m])) > 5
        for: 2m
        labels: { severity: warn }
        annotations: { summary: "Links are refusing many tickets." }

      - alert: KestrelCertificateExpiring
        expr: min(kestrel_certificate_expiry_timestamp_seconds) - time() < 21 * 86400
        labels: { severity: warn }
        annotations: { summary: "A certificate runs out within three weeks." }
