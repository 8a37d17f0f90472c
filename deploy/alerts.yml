# Example Prometheus alert rules for 50 ms blocks. Lengthen the durations if finality takes longer.
# docs/operating/recovery.md says what to do about each event.
groups:
  - name: interlane-safety
    rules:
      - alert: InterlaneRollupHalted
        expr: interlane_rollup_halted > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has halted chain {{ $labels.chain }}; its log names the cause"
      - alert: InterlaneValidatorHalted
        expr: interlane_base_halted > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot apply a committed base block"
      # These counters appear with their first event, which increase() would miss.
      - alert: InterlaneConflictingAttestations
        expr: interlane_base_conflicting_attestations_total > 0
        labels: { severity: critical }
        annotations:
          summary: Verifiers have attested to different results of one input
      - alert: InterlaneConflictingVotes
        expr: interlane_log_conflicting_votes_total > 0
        labels: { severity: critical }
        annotations:
          summary: A validator has voted twice in one view

  - name: interlane-progress
    rules:
      # A restarted validator has no such series until the log commits a block.
      - alert: InterlaneFinalityStalled
        expr: max(changes(interlane_base_finalized_height[1m])) == 0 or absent_over_time(interlane_base_finalized_height[1m])
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No base block has been finalized for a minute
      - alert: InterlaneChannelStalled
        expr: max(interlane_relayer_longest_stall_seconds) > 30
        labels: { severity: critical }
        annotations:
          summary: "A channel with a backlog has not moved for {{ $value }} s"
      - alert: InterlaneNoRelayer
        expr: absent(interlane_relayer_backlog_entries)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No monitored relayer is running
      - alert: InterlaneCommitmentsStalled
        expr: max by (chain) (interlane_base_uncommitted_input_age_seconds) > 15
        labels: { severity: critical }
        annotations:
          summary: "Input of chain {{ $labels.chain }} has waited {{ $value }} s for a commitment; check its verifiers"
      - alert: InterlaneCommitmentsLag
        expr: min by (chain) (interlane_rollup_uncommitted_blocks) > 100
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Too few verifiers keep up with chain {{ $labels.chain }}"
      - alert: InterlaneLeaderChanges
        expr: max(delta(interlane_base_epoch_number[10m])) > 5
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The leading sequencer keeps changing
      - alert: InterlaneOverloaded
        expr: rate(interlane_rollup_retryable_refusals_total[1m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses transactions with a retryable error"

  # Every node probes every member's nodes. With `max`, an alert needs all the nodes that you scrape to agree.
  - name: interlane-members
    rules:
      - alert: InterlanePeerUnreachable
        expr: max by (member, role, address, node_id) (interlane_peer_reachable) == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The {{ $labels.role }} node of {{ $labels.member }} at {{ $labels.address }} does not answer"
      - alert: InterlanePeerNotReady
        expr: >-
          max by (member, role, address, node_id) (interlane_peer_ready) == 0
          and max by (member, role, address, node_id) (interlane_peer_reachable) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The {{ $labels.role }} node of {{ $labels.member }} at {{ $labels.address }} reports that it is not ready"
      - alert: InterlaneGroupWithoutSpare
        expr: max by (group) (interlane_group_spare_nodes) == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "No spare node is left in {{ $labels.group }}; one more failure stops it"
      - alert: InterlaneGroupWithoutQuorum
        expr: max by (group) (interlane_group_spare_nodes) < 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Too few nodes are ready in {{ $labels.group }}"

  - name: interlane-nodes
    rules:
      - alert: InterlaneNodeNotReady
        expr: interlane_node_ready == 0 or up{job="interlane"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down or not ready; /ready gives the reason"
      - alert: InterlaneValidatorClockBehind
        expr: interlane_base_clock_prevents_votes > 0
        labels: { severity: critical }
        annotations:
          summary: "The clock of {{ $labels.instance }} keeps it from voting; correct it before stopping another validator"
      - alert: InterlaneValidatorClockOffset
        expr: abs(interlane_base_clock_offset_seconds) > 1
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from block time by {{ $value }} s"
      - alert: InterlaneNodeRestarts
        expr: changes(interlane_node_start_time_seconds[15m]) > 2
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps restarting"
      # These counters appear with their first error, which increase() would miss.
      - alert: InterlaneDiskErrors
        expr: >-
          (interlane_storage_write_errors_total unless interlane_storage_write_errors_total == interlane_storage_write_errors_total offset 5m)
          or (interlane_base_archive_errors_total unless interlane_base_archive_errors_total == interlane_base_archive_errors_total offset 5m)
          or (interlane_rollup_checkpoint_failures_total unless interlane_rollup_checkpoint_failures_total == interlane_rollup_checkpoint_failures_total offset 5m)
          or (interlane_resource_errors_total unless interlane_resource_errors_total == interlane_resource_errors_total offset 5m)
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk"
      - alert: InterlaneCorruptData
        expr: >-
          interlane_corrupt_segments_total > 0 or interlane_storage_corrupt_reads_total > 0
          or interlane_data_damaged > 0 or interlane_data_rebuilds_total > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has found corrupt data on its disk"
      - alert: InterlanePruningPaused
        expr: interlane_base_pruning_paused > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot prune, because the floor does not move; see `interlane registry` and the archivers"
      - alert: InterlaneSnapshotAwaited
        expr: max by (chain) (interlane_base_snapshot_awaited) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "No node can prune until chain {{ $labels.chain }} has a snapshot; start a verifier of it, or freeze it and set new verifiers"
      - alert: InterlaneStorageGap
        expr: interlane_storage_gap_blocks > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} may lack old batches that a silent peer holds; start that peer before rebuilding it"
      - alert: InterlaneSimdFault
        expr: interlane_simd_faults_total > 0
        labels: { severity: critical }
        annotations:
          summary: "The SIMD signature arithmetic of {{ $labels.instance }} is faulty; restart it with INTERLANE_DISABLE_SIMD=1"

  - name: interlane-history
    rules:
      - alert: InterlaneAuditViolation
        expr: interlane_audit_violated > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has found a broken promise; /ready names it"
      - alert: InterlaneAuditBehind
        expr: time() - interlane_audit_block_time_seconds > 300
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not audited the last five minutes"
      - alert: InterlaneArchiveBehind
        expr: interlane_archive_lag_seconds > 600
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The archive of {{ $labels.instance }} lacks the last ten minutes; /ready gives the reason"
      - alert: InterlaneArchiveDamaged
        expr: interlane_archive_damaged > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot repair its archive; /ready names the object"
      # The window of a day spans the steps in which nodes prune.
      - alert: InterlaneDiskFillsInDays
        expr: predict_linear(interlane_disk_available_bytes[1d], 3 * 86400) < 0 and interlane_disk_available_bytes offset 1h
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.directory }} on {{ $labels.instance }} will be full within three days"
      - alert: InterlaneDiskAlmostFull
        expr: >-
          interlane_disk_available_bytes < 0.05 * interlane_disk_size_bytes
          or predict_linear(interlane_disk_available_bytes[1h], 6 * 3600) < 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.directory }} on {{ $labels.instance }} is almost full, or will be within six hours"
