# Prometheus alert rules for one member's broker, stores, relays and gateways, scraped as the job "tallylog".
groups:
  - name: tallylog
    rules:
      - alert: TallylogDown
        expr: up{job="tallylog"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/monitoring.md#tallylogdown
      - alert: TallylogNotReady
        expr: tallylog_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but is not ready"
          runbook: docs/monitoring.md#tallylognotready
      - alert: TallylogDiskHung
        expr: tallylog_own_problems{kind="hung"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} does not answer"
          runbook: docs/monitoring.md#tallylogdiskhung
      - alert: TallylogStalled
        expr: timestamp(tallylog_executed_timestamp_seconds) - tallylog_executed_timestamp_seconds > 10 and tallylog_ready == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has executed no block for {{ $value | humanizeDuration }}"
          runbook: docs/monitoring.md#tallylogstalled
      - alert: TallylogClockWrong
        expr: abs(tallylog_clock_ahead_seconds) > 1 or tallylog_executed_timestamp_seconds - timestamp(tallylog_executed_timestamp_seconds) > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }}, or block time, is {{ $value | humanizeDuration }} off"
          runbook: docs/monitoring.md#tallylogclockwrong
      - alert: TallylogNoQuorum
        expr: tallylog_problems{kind="quorum"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} finds too few sound brokers for appends to go on"
          runbook: docs/monitoring.md#tallylognoquorum
      - alert: TallylogNoSpareFaults
        expr: tallylog_voters_with_room <= tallylog_quorum
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} finds only {{ $value }} brokers that are sound and take events"
          runbook: docs/monitoring.md#tallylognosparefaults
      - alert: TallylogProblem
        expr: tallylog_problems{kind!="quorum"} > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "tallylog status shows {{ $value }} problems of the kind {{ $labels.kind }}"
          runbook: docs/monitoring.md#tallylogproblem
      - alert: TallylogPeerDown
        expr: tallylog_peer_voting == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not hear {{ $labels.peer }} vote"
          runbook: docs/monitoring.md#tallylogpeerdown
      - alert: TallylogPeerLied
        expr: tallylog_peer_lied == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} holds signed evidence against {{ $labels.peer }}"
          runbook: docs/monitoring.md#tallylogpeerlied
      - alert: TallylogLeaderFlapping
        expr: increase(tallylog_term[10m]) > 20
        labels: {severity: warning}
        annotations:
          summary: "The leader changed {{ $value | humanize }} times in ten minutes"
          runbook: docs/monitoring.md#tallylogleaderflapping
      - alert: TallylogSlowSync
        expr: tallylog_sync_seconds > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A sync takes {{ $value | humanizeDuration }} on {{ $labels.instance }}"
          runbook: docs/monitoring.md#tallylogslowsync
      - alert: TallylogDiskFilling
        expr: tallylog_disk_full_in_seconds < 24 * 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} fills in {{ $value | humanizeDuration }}"
          runbook: docs/monitoring.md#tallylogdiskfilling
      - alert: TallylogDiskFull
        expr: tallylog_disk_low == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no room for events"
          runbook: docs/monitoring.md#tallylogdiskfull
      - alert: TallylogStoreAway
        expr: tallylog_store_connected == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no connection to its store {{ $labels.store }}"
          runbook: docs/monitoring.md#tallylogstoreaway
      - alert: TallylogNoStore
        expr: tallylog_stores_connected == 0 and tallylog_stores_listed > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has none of its stores"
          runbook: docs/monitoring.md#tallylognostore
      - alert: TallylogStoreSlow
        expr: avg_over_time(tallylog_store_slow[10m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The store {{ $labels.store }} is slower than its siblings"
          runbook: docs/monitoring.md#tallylogstoreslow
      - alert: TallylogHistoryNotFilling
        expr: tallylog_missing_blocks >= tallylog_missing_blocks offset 30m and min_over_time(tallylog_missing_blocks[30m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} still lacks {{ $value }} blocks of history"
          runbook: docs/monitoring.md#tallyloghistorynotfilling
      - alert: TallylogCertificateExpiring
        expr: tallylog_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
          runbook: docs/monitoring.md#tallylogcertificateexpiring
      - alert: TallylogGroupLagging
        expr: tallylog_group_lag_seconds > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} is {{ $value | humanizeDuration }} behind"
          runbook: docs/monitoring.md#tallyloggrouplagging
      - alert: TallylogLaneFailing
        expr: tallylog_group_troubled_lanes > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Handlers of group {{ $labels.group }} keep failing on {{ $value }} lanes"
          runbook: docs/monitoring.md#tallyloglanefailing
      - alert: TallylogGroupHoldsRetention
        expr: tallylog_group_holds_retention == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} keeps expired events on every disk"
          runbook: docs/monitoring.md#tallyloggroupholdsretention
      - alert: TallylogArchiveBehind
        expr: tallylog_archives_behind > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} listed archives are behind"
          runbook: docs/monitoring.md#tallylogarchivebehind
      - alert: TallylogArchiveUnreadable
        expr: increase(tallylog_archive_read_failures_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot read its archive"
          runbook: docs/monitoring.md#tallylogarchiveunreadable
      - alert: TallylogRelaySlow
        expr: tallylog_relay_trip_seconds > 1 and tallylog_relay_outstanding_bytes > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Appends through {{ $labels.instance }} take {{ $value | humanizeDuration }}"
          runbook: docs/monitoring.md#tallylogrelayslow
      - alert: TallylogProposalAwaits
        expr: tallylog_proposals_awaiting > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} proposals await the member of {{ $labels.instance }}"
          runbook: docs/monitoring.md#tallylogproposalawaits
