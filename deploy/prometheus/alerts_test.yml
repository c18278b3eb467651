# Run with: promtool test rules alerts_test.yml.
rule_files: [alerts.yml]
tests:
  - name: a healthy pool that repairs, changes leader and drains raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="pagepool",instance="s0"}', values: 1 1 0 1+0x27}
      - {series: 'pagepool_directory_leads{instance="d0"}', values: 1+0x10 0+0x19}
      - {series: 'pagepool_directory_leads{instance="d1"}', values: 0+0x10 1+0x19}
      - {series: 'pagepool_directory_current{instance="d0"}', values: 1+0x10 0 1+0x18}
      - {series: 'pagepool_etcd_member_up{instance="d0"}', values: 1+0x10 0 1+0x18}
      - {series: pagepool_etcd_alarms, values: 0 0 1 0+0x27}
      - {series: pagepool_pages_lost, values: 0+0x30}
      - {series: pagepool_pages_unavailable, values: 0+0x30}
      - {series: pagepool_pages_short_of_copies, values: 0 0 0 900-100x9 0+0x17}
      - {series: pagepool_servers_unconfirmed, values: 0 0 1 0+0x27}
      - {series: pagepool_pages_in_one_zone, values: 0 0 0 900-100x9 0+0x17}
      - {series: pagepool_reserve_missing_bytes, values: 0 0 0 4096+0x9 0+0x17}
      - {series: 'pagepool_drain_left_bytes{server="s0"}', values: 2000-100x20 0+0x9}
      - {series: 'pagepool_drain_paused{server="s0"}', values: 0+0x30}
      - {series: 'pagepool_drain_left_bytes{server="s1"}', values: 500+0x30}
      - {series: 'pagepool_drain_paused{server="s1"}', values: 1+0x30}
      - {series: 'pagepool_server_membership{server="s0"}', values: 1+0x10 _ 9+0x18}
      - {series: pagepool_servers_missing, values: 0+0x10 1 0+0x18}
      - {series: 'pagepool_server_reserved_bytes{server="s0"}', values: 96+0x30}
      - {series: 'pagepool_server_written_bytes{server="s0"}', values: 96+0x30}
      - {series: 'pagepool_server_capacity_bytes{server="s0"}', values: 100+0x30}
      - {series: pagepool_access_p99_seconds, values: 0.0003+0x10 0.05 0.0003+0x18}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[30m])
        eval_time: 30m
        exp_samples: []

  - name: each alert fires on its own symptom
    interval: 1m
    input_series:
      - {series: 'up{job="pagepool",instance="s0"}', values: 0+0x20}
      - {series: 'pagepool_directory_leads{instance="d0"}', values: 0+0x20}
      - {series: 'pagepool_directory_current{instance="d0"}', values: 0+0x20}
      - {series: 'pagepool_etcd_member_up{instance="d0"}', values: 0+0x20}
      - {series: pagepool_etcd_alarms, values: 1+0x20}
      - {series: pagepool_pages_lost, values: 3+0x20}
      - {series: pagepool_pages_unavailable, values: 4+0x20}
      - {series: pagepool_pages_short_of_copies, values: 5+0x20}
      - {series: pagepool_servers_unconfirmed, values: 2+0x20}
      - {series: pagepool_pages_corrupt, values: 1+0x20}
      - {series: pagepool_servers_missing, values: 1+0x20}
      - {series: 'pagepool_server_membership{server="s3"}', values: 1+1x20}
      - {series: 'pagepool_server_sick{server="s2",reason="stalls"}', values: 1+0x19 stale}
      - {series: 'pagepool_server_sick{server="s2",reason="drops_out"}', values: _x20 1}
      - {series: 'pagepool_server_throttled{server="s4"}', values: 1+0x20}
      - {series: pagepool_evictions_stopped, values: 1+0x20}
      - {series: pagepool_pages_in_one_zone, values: 6+0x20}
      - {series: pagepool_reserve_missing_bytes, values: 4096+0x20}
      - {series: 'pagepool_drain_left_bytes{server="s1"}', values: 500+0x20}
      - {series: 'pagepool_drain_paused{server="s1"}', values: 0+0x20}
      - {series: 'pagepool_server_reserved_bytes{server="s0"}', values: 95+0x20}
      - {series: 'pagepool_server_capacity_bytes{server="s0"}', values: 100+0x20}
      - {series: 'pagepool_server_reserved_bytes{server="s1"}', values: 5+0x20}
      - {series: 'pagepool_server_capacity_bytes{server="s1"}', values: 1000+0x20}
      - {series: pagepool_access_p99_seconds, values: 0.05+0x20}
      - {series: pagepool_hosts, values: 95+0x20}
      - {series: pagepool_hosts_limit, values: 100+0x20}
      - {series: pagepool_agent_guests, values: 95+0x20}
      - {series: pagepool_agent_guests_limit, values: 100+0x20}
      - {series: pagepool_agent_has_lease, values: 0+0x20}
    promql_expr_test:
      - expr: sum by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="PagepoolPagesLost"}', value: 1}
          - {labels: '{alertname="PagepoolPagesCorrupt"}', value: 1}
          - {labels: '{alertname="PagepoolServersMissing"}', value: 1}
          - {labels: '{alertname="PagepoolServerKeepsRejoining"}', value: 1}
          - {labels: '{alertname="PagepoolPagesUnavailable"}', value: 1}
          - {labels: '{alertname="PagepoolRepairStalled"}', value: 1}
          - {labels: '{alertname="PagepoolServersUnconfirmed"}', value: 1}
          - {labels: '{alertname="PagepoolServerSick"}', value: 1}
          - {labels: '{alertname="PagepoolServerThrottled"}', value: 1}
          - {labels: '{alertname="PagepoolEvictionsStopped"}', value: 1}
          - {labels: '{alertname="PagepoolCopiesInOneZone"}', value: 1}
          - {labels: '{alertname="PagepoolReserveInUse"}', value: 1}
          - {labels: '{alertname="PagepoolNoLeader"}', value: 1}
          - {labels: '{alertname="PagepoolDirectoryOutOfTouch"}', value: 1}
          - {labels: '{alertname="PagepoolEtcdMemberDown"}', value: 1}
          - {labels: '{alertname="PagepoolEtcdAlarm"}', value: 1}
          - {labels: '{alertname="PagepoolProcessDown"}', value: 1}
          - {labels: '{alertname="PagepoolDrainStalled"}', value: 1}
          - {labels: '{alertname="PagepoolServerNearlyFull"}', value: 1}
          - {labels: '{alertname="PagepoolSlowAccesses"}', value: 1}
          - {labels: '{alertname="PagepoolTooManyClients"}', value: 1}
          - {labels: '{alertname="PagepoolAgentFull"}', value: 1}
          - {labels: '{alertname="PagepoolAgentCutOff"}', value: 1}

  - name: a server that is fuller than the rest is nearly full only past nine tenths
    interval: 1m
    input_series:
      - {series: 'pagepool_server_reserved_bytes{server="s0"}', values: 91+0x20}
      - {series: 'pagepool_server_capacity_bytes{server="s0"}', values: 100+0x20}
      - {series: 'pagepool_server_reserved_bytes{server="s1"}', values: 89+0x20}
      - {series: 'pagepool_server_capacity_bytes{server="s1"}', values: 100+0x20}
      - {series: 'pagepool_server_reserved_bytes{server="s2"}', values: 10+0x20}
      - {series: 'pagepool_server_capacity_bytes{server="s2"}', values: 100+0x20}
    promql_expr_test:
      - expr: sum by (server) (ALERTS{alertname="PagepoolServerNearlyFull",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{server="s0"}', value: 1}]

  - name: an overcommitted server is nearly full by what is written
    interval: 1m
    input_series:
      - {series: 'pagepool_server_reserved_bytes{server="s0"}', values: 300+0x20}
      - {series: 'pagepool_server_written_bytes{server="s0"}', values: 91+0x20}
      - {series: 'pagepool_server_capacity_bytes{server="s0"}', values: 100+0x20}
      - {series: 'pagepool_server_reserved_bytes{server="s1"}', values: 300+0x20}
      - {series: 'pagepool_server_written_bytes{server="s1"}', values: 89+0x20}
      - {series: 'pagepool_server_capacity_bytes{server="s1"}', values: 100+0x20}
    promql_expr_test:
      - expr: sum by (server) (ALERTS{alertname="PagepoolServerNearlyFull",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{server="s0"}', value: 1}]
