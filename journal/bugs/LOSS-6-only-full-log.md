# LOSS-6: the only full log was given up for one flipped bit

**Found by** a model tester of `8b6a3d3`'s recovery, with the case `recovery/archive-validator-discards-log.mjs`.

**Symptom.** The one validator without retention set its log aside, continued from index 1,279 and was ready. No audit was possible any more.

**Cause.** Any damage gave up the whole log, on a peer's word "intact", which names no range.

**Fix.** Damage to an entry now [replaces only that entry](LOSS-9-log-repair.md). An unpruned log is never set aside. A pruned one still goes with a damaged
store, but needs f+1 peers whatever the node's current setting is.

**The same mistake elsewhere.**

| Place | Before | Now |
|---|---|---|
| A validator without retention is down past its peers' retention | The snapshot import deleted its archive and log | It keeps both, and serves the blocks before the gap |
| It is rebuilt while its only source is away for 30 s (KNOWN-1) | It skipped the history for good, and was ready | It skips and votes, because the log may need it. It is unready until every peer has answered, copies the skipped entries, and then recomputes its store from them |

Waiting for the source instead would halt the log when that peer is down for good. A restart [no longer ends the wait](LOSS-18-restart-forgets-sources.md).

**Tests.** `the_only_validator_without_retention_keeps_its_log_when_a_recent_entry_is_damaged`,
`validator_without_retention_keeps_its_blocks_after_an_outage_beyond_the_retention_of_its_peers` and
`rebuilt_validator_fetches_the_history_that_it_skipped_while_its_only_source_was_away`. The case failed on `8b6a3d3` and passes.

**Cost.** A validator whose damaged entry no peer has stays unready, though it votes, until it is restored or prunes that entry. The recomputation is a rebuild, with a restart and its alert.
