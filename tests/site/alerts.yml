# For `promtool test rules`. Each rule fires for the series that are wrong, and not for their healthy twins.
rule_files: [../../packaging/monitoring/alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy cluster, with an idle cloud whose relays are off and a job that failed long ago
    interval: 1m
    input_series:
      - {series: causeway_status_up, values: 1x40}
      - {series: causeway_status_unstopped, values: 0+0x40}
      - {series: causeway_event_failures_total, values: 3x40}
      - {series: 'causeway_domain_is_home{domain="home"}', values: 1x40}
      - {series: 'causeway_domain_is_home{domain="east"}', values: 0+0x40}
      - {series: 'causeway_status_registrar_up{registrar="r0"}', values: 1x40}
      - {series: 'causeway_status_domain_reachable{domain="east"}', values: 1x40}
      - {series: 'causeway_status_domain_ranks{domain="east"}', values: 8x40}
      - {series: 'causeway_status_relay_up{domain="east",relay="e0"}', values: 1x40}
      - {series: 'causeway_status_domain_reachable{domain="idle"}', values: 0+0x40}
      - {series: 'causeway_status_domain_ranks{domain="idle"}', values: 0+0x40}
      - {series: 'causeway_status_relay_up{domain="idle",relay="i0"}', values: 0+0x40}
      - {series: 'causeway_status_link_queue_ms{from_domain="home",to_domain="east"}', values: 3x40}
      - {series: 'causeway_status_job_domain_ranks{id="j2",name="local",domain="home"}', values: 4x40}
      - {series: 'causeway_status_job_domain_ranks{id="j3",name="safe",domain="east"}', values: 4x40}
      - {series: 'causeway_status_job_snapshots_safe{id="j3",name="safe"}', values: 0+1x40}
      - {series: 'causeway_status_job_domain_ranks{id="j4",name="elastic",domain="east"}', values: 4x40}
      - {series: 'causeway_status_job_elastic{id="j4",name="elastic"}', values: 1x40}
      - {series: 'causeway_top_still_seconds{id="j3",name="safe"}', values: 9x40}
      - {series: 'causeway_top_minute_files_max_ratio{id="j3",name="safe"}', values: 0.1x40}
      - {series: 'causeway_status_job_pending_seconds{id="j3",name="safe"}', values: 30x40}
      - {series: 'causeway_report_total_recoveries{id="j3",name="safe"}', values: 0 1x39}
      - {series: 'causeway_report_exit_code{id="j1",name="old"}', values: 1x40}
      - {series: 'causeway_report_ended{id="j1",name="old"}', values: 0+0x40}
      - {series: 'causeway_report_exit_code{id="j5",name="done"}', values: 0+0x40}
      - {series: 'causeway_report_ended{id="j5",name="done"}', values: 1700x40}
      - {series: 'causeway_status_ended_job_has_rentals{id="j5",name="done"}', values: 0+0x40}
      - {series: 'causeway_report_burst_overrun{id="j5",name="done"}', values: 1x40}
      - {series: 'causeway_report_burst_ended{id="j5",name="done"}', values: 1700x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 30m, exp_samples: []}

  - name: no leader
    interval: 1m
    input_series:
      - {series: causeway_status_up, values: 1 1 0+0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="CausewayHasNoLeader"}', value: 1}]

  - name: everything else is wrong, and the leader changes in the cut
    interval: 1m
    input_series:
      - {series: causeway_status_up, values: 1x20}
      - {series: causeway_status_overflow, values: 1x20}
      - {series: causeway_event_failures_total, values: 0+1x20}
      - {series: 'causeway_domain_is_home{domain="east"}', values: 0+0x20}
      - {series: 'causeway_status_registrar_up{registrar="r0"}', values: 0+0x20}
      - {series: 'causeway_status_domain_reachable{domain="east",instance="a"}', values: 0+0x14 stale}
      - {series: 'causeway_status_domain_ranks{domain="east",instance="a"}', values: 4x14 stale}
      - {series: 'causeway_status_domain_reachable{domain="east",instance="b"}', values: _x15 0+0x5}
      - {series: 'causeway_status_domain_ranks{domain="east",instance="b"}', values: _x15 4x5}
      - {series: 'causeway_status_domain_reachable{domain="home"}', values: 1x20}
      - {series: 'causeway_status_relay_up{domain="home",relay="h0"}', values: 0+0x20}
      - {series: 'causeway_status_link_queue_ms{from_domain="home",to_domain="east"}', values: 80x20}
      - {series: 'causeway_status_job_domain_ranks{id="j3",name="bare",domain="east"}', values: 4x20}
      - {series: 'causeway_status_job_elastic{id="j3",name="bare"}', values: 0+0x20}
      - {series: 'causeway_status_job_snapshots_trouble{id="j3",name="bare"}', values: 1x20}
      - {series: 'causeway_top_still_seconds{id="j3",name="bare"}', values: 0+60x20}
      - {series: 'causeway_top_minute_files_max_ratio{id="j3",name="bare"}', values: 0.7x20}
      - {series: 'causeway_status_job_pending_seconds{id="j3",name="bare"}', values: 0+60x20}
      - {series: 'causeway_report_total_recoveries{id="j3",name="bare"}', values: 0+0x9 1x10}
      - {series: 'causeway_report_exit_code{id="j1",name="old"}', values: _x10 1x10}
      - {series: 'causeway_report_ended{id="j1",name="old"}', values: _x10 600x10}
      - {series: 'causeway_status_ended_job_has_rentals{id="j2",name="rich"}', values: 1x20}
      - {series: 'causeway_report_burst_overrun{id="j2",name="rich"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="CausewayLogIsFull"}', value: 1}
          - {labels: '{alertname="CausewayRegistrarIsDown"}', value: 1}
          - {labels: '{alertname="CausewayDomainIsCutOff"}', value: 1}
          - {labels: '{alertname="CausewayRelayIsDown"}', value: 1}
          - {labels: '{alertname="CausewayLinkIsFull"}', value: 1}
          - {labels: '{alertname="CausewayJobStandsStill"}', value: 1}
          - {labels: '{alertname="CausewayJobWaitsForFiles"}', value: 1}
          - {labels: '{alertname="CausewayBurstHasNoSnapshot"}', value: 1}
          - {labels: '{alertname="CausewaySnapshotsFail"}', value: 1}
          - {labels: '{alertname="CausewayJobLostRanks"}', value: 1}
          - {labels: '{alertname="CausewayResizeIsStuck"}', value: 1}
          - {labels: '{alertname="CausewayJobFailed"}', value: 1}
          - {labels: '{alertname="CausewayMachinesRunOn"}', value: 1}
          - {labels: '{alertname="CausewayEventsAreLost"}', value: 1}
          - {labels: '{alertname="CausewayBurstOverruns"}', value: 1}
