# Alert rules for Prometheus. Scrape every registrar: only the one that leads has the `status`, `top` and `report` series.
# Each rule drops the `instance` label, so that an alert outlasts a change of leader.
groups:
  - name: causeway
    rules:
      - alert: CausewayHasNoLeader
        expr: absent(causeway_status_up == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No registrar gives the cluster's status, so no job can start, recover or finish, and no other alert works
      - alert: CausewayLogIsFull
        expr: max(causeway_status_overflow) == 1
        labels: {severity: page}
        annotations:
          summary: No job, resize or snapshot can begin; `causeway status` says why
      - alert: CausewayRegistrarIsDown
        expr: max by (registrar) (causeway_status_registrar_up) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.registrar }} does not keep up with the leader"
      - alert: CausewayDomainIsCutOff
        expr: max by (domain) (causeway_status_domain_reachable) == 0 and max by (domain) (causeway_status_domain_ranks) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.domain }} has ranks, and is cut off"
      - alert: CausewayRelayIsDown
        expr: max by (domain, relay) (causeway_status_relay_up) == 0 and on (domain) causeway_status_domain_reachable == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.relay }} does not answer"
      - alert: CausewayLinkIsFull
        expr: max by (from_domain, to_domain) (causeway_status_link_queue_ms) > 50
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Packets wait {{ $value | humanize }} ms for the link from {{ $labels.from_domain }} to {{ $labels.to_domain }}"
      - alert: CausewayJobStandsStill
        expr: max by (id, name) (causeway_top_still_seconds) > 120
        labels: {severity: page}
        annotations:
          summary: "Job {{ $labels.name }} has made no MPI call for {{ $value | humanizeDuration }}; see `causeway top {{ $labels.id }}`"
      - alert: CausewayJobWaitsForFiles
        expr: max by (id, name) (causeway_top_minute_files_max_ratio) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A rank of {{ $labels.name }} waits for home's files {{ $value | humanizePercentage }} of its time; `causeway top` names the file"
      - alert: CausewayBurstHasNoSnapshot
        # A job's own disk, `--snapshots off` or a failure: the loss of one node would end it.
        expr: >
          max by (id, name) (causeway_status_job_domain_ranks and on (domain) causeway_domain_is_home == 0) > 0
          unless on (id) (causeway_status_job_snapshots_safe or causeway_status_job_elastic == 1)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Job {{ $labels.name }} has ranks in a cloud, and no safe snapshot"
      - alert: CausewaySnapshotsFail
        expr: max by (id, name) (causeway_status_job_snapshots_trouble) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The last snapshot of {{ $labels.name }} failed; `causeway status` says why"
      - alert: CausewayJobLostRanks
        expr: >
          max by (id, name) (causeway_report_total_recoveries)
          > max by (id, name) (min_over_time(causeway_report_total_recoveries[15m]))
        labels: {severity: warning}
        annotations:
          summary: "Job {{ $labels.name }} has lost ranks in the last 15 minutes; see `causeway report {{ $labels.id }}`"
      - alert: CausewayResizeIsStuck
        expr: max by (id, name) (causeway_status_job_pending_seconds) > 600
        labels: {severity: warning}
        annotations:
          summary: "A resize of {{ $labels.name }} has been pending for {{ $value | humanizeDuration }}"
      - alert: CausewayJobFailed
        expr: max by (id, name) (causeway_report_exit_code != 0 and time() - causeway_report_ended < 900)
        labels: {severity: page}
        annotations:
          summary: "Job {{ $labels.name }} ended with status {{ $value }}"
      - alert: CausewayBurstOverruns
        expr: max by (id, name) (causeway_report_burst_overrun unless causeway_report_burst_ended)
        labels: {severity: page}
        annotations:
          summary: "The burst of {{ $labels.name }} has passed its `--budget` or `--until`, and its machines still run"
      - alert: CausewayMachinesRunOn
        expr: max by (id, name) (causeway_status_ended_job_has_rentals) == 1 or max(causeway_status_unstopped) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: Machines that were started for a job have outlasted its burst; `causeway status` names them
      - alert: CausewayEventsAreLost
        expr: sum(increase(causeway_event_failures_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: The `on_event` program fails; the leading registrar's log says how
