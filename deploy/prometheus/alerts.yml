# docs/guide/alerts.md says what to do about each alert. Scrape every process as job "pagepool".
groups:
  - name: pagepool
    rules:
      - alert: PagepoolPagesLost
        expr: max(pagepool_pages_lost) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} pages are lost. pagepool status names their regions."
      - alert: PagepoolPagesCorrupt
        expr: max(pagepool_pages_corrupt) > 0
        labels: {severity: critical}
        annotations:
          summary: "At least {{ $value }} pages have no sound copy. pagepool status names their regions."
      - alert: PagepoolPagesUnavailable
        expr: max(pagepool_pages_unavailable) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} pages wait for a server that is down."
      - alert: PagepoolRepairStalled
        expr: >-
          max(pagepool_pages_short_of_copies) > 0
          and max(pagepool_pages_short_of_copies) >= max(pagepool_pages_short_of_copies offset 1m)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} pages lack a second copy, and the number is not falling."
      - alert: PagepoolServersUnconfirmed
        expr: max(pagepool_servers_unconfirmed) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} servers that hold copies cannot be heard, and have not been replaced."
      - alert: PagepoolServerSick
        expr: max by (server) (pagepool_server_sick) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} is sick. pagepool status says why."
      - alert: PagepoolServerThrottled
        expr: max by (server) (pagepool_server_throttled) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} is short of CPU time, so its partners serve its pages."
      - alert: PagepoolServerKeepsRejoining
        expr: changes((max by (server) (pagepool_server_membership))[15m:10s]) >= 4
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} has been restarted or evicted {{ $value }} times in 15 minutes."
      - alert: PagepoolServersMissing
        expr: max(pagepool_servers_missing) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} servers are out of service. pagepool status names them."
      - alert: PagepoolEvictionsStopped
        expr: max(pagepool_evictions_stopped) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The directory has stopped evicting servers. pagepool status says why."
      - alert: PagepoolCopiesInOneZone
        expr: max(pagepool_pages_in_one_zone) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} pages have both copies in one zone, and would be lost with it."
      - alert: PagepoolReserveInUse
        expr: max(pagepool_reserve_missing_bytes) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Repairing the loss of the largest server would take {{ $value | humanize1024 }}B more."
      - alert: PagepoolNoLeader
        expr: absent(pagepool_directory_leads == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No directory leads, so a failed server cannot be replaced."
      - alert: PagepoolDirectoryOutOfTouch
        expr: pagepool_directory_current == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The directory at {{ $labels.instance }} cannot follow the log in etcd."
      - alert: PagepoolEtcdMemberDown
        expr: pagepool_etcd_member_up == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The etcd member beside {{ $labels.instance }} is not in a quorum."
      - alert: PagepoolEtcdAlarm
        expr: max(pagepool_etcd_alarms) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "etcd commits nothing, so a failed server cannot be replaced. /health/etcd names the alarm."
      - alert: PagepoolProcessDown
        expr: up{job="pagepool"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: PagepoolDrainStalled
        expr: >-
          max by (server) (pagepool_drain_left_bytes) > 0
          and max by (server) (pagepool_drain_left_bytes) >= max by (server) (pagepool_drain_left_bytes offset 5m)
          and max by (server) (pagepool_drain_paused) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The drain of {{ $labels.server }} makes no progress."
      - alert: PagepoolServerNearlyFull
        # A pool that is sized well is nearly full everywhere. So it takes a server that is fuller than the rest,
        # or one that is overcommitted and running out of memory.
        expr: >-
          max by (server) (
            pagepool_server_written_bytes / (pagepool_server_capacity_bytes > 0) > 0.9
              and pagepool_server_reserved_bytes > pagepool_server_capacity_bytes
            or pagepool_server_reserved_bytes / (pagepool_server_capacity_bytes > 0) > 0.9
              > 1.05 * scalar(sum(pagepool_server_reserved_bytes) / sum(pagepool_server_capacity_bytes)))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} is {{ $value | humanizePercentage }} full."
      - alert: PagepoolTooManyClients
        expr: max(pagepool_hosts / pagepool_hosts_limit) > 0.9
        labels: {severity: warning}
        annotations:
          summary: "The pool has {{ $value | humanizePercentage }} of the clients that it takes, and refuses any more."
      - alert: PagepoolAgentFull
        expr: pagepool_agent_guests / pagepool_agent_guests_limit > 0.9
        labels: {severity: warning}
        annotations:
          summary: "The agent at {{ $labels.instance }} has {{ $value | humanizePercentage }} of the guests that it takes."
      - alert: PagepoolAgentCutOff
        expr: pagepool_agent_has_lease == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The agent at {{ $labels.instance }} reaches no server, so its machine's programs fail."
      - alert: PagepoolSlowAccesses
        expr: max(pagepool_access_p99_seconds) > 0.02
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Clients measure a p99 of {{ $value | humanizeDuration }}."
