# Leads on storage and rollup nodes

Model testers raised these from reading.

| Lead | Result |
|---|---|
| A deleted `stored-snapshots/` goes unnoticed | Fixed with LOSS-1 |
| Former verifiers' snapshots are not copied | Reproduced: STUCK-36 |
| `skip_covered_blocks` may skip a stopped rollup's input | It skips past a snapshot only as far as f+1 validators have pruned, which they never do with uncommitted input (LOSS-11) |
| One storage node lists snapshots under invented keys | Reproduced: SEC-31 |
| `wait_for_header` retries a pruned header for ever | Reproduced: STUCK-43 |
| A snapshot omits messages that are consumed but not returned | Fixed with LOSS-5 |
| `is_pruned` believes a quorum that may include rebuilt members | True, and harmless. One storage node missed 25 s of batches, two were wiped, and the fourth was paused. A restarted operator took the batches for pruned, and loaded a snapshot. Once the fourth resumed, its backfill restored all 122 receipts unchanged |
| The code assumes atomicity across keyspaces that fjall does not give | It does give it, by reading fjall 3.1.14. A batch is one journal record, and each flush first syncs or rotates the journal, so no table holds part of a batch that a power loss drops. An ingestion does not sync the journal, and `ingest_sorted` does that itself. Readers use a snapshot from between two commits. The tester's `review/check-power-loss.mjs` shut down ext4 ten times under load: no node reported damage, the sampled receipts stayed the same, and the audit of 6,122 messages passed |
| An equivocating leader gets a correct batcher's previews ignored for 60 s | True by reading, and only speed: the node still submits to that batcher, and executes each input once the base layer has it. With a leader that equivocated for 8 s at 8,000 payments a second, every payment executed; that run did not record bans. Lifting the ban at the end of an epoch would also free a lying batcher (SEC-26), so it stays |
| Pruning that starts during a backfill leaves proofs uncopied | Reproduced in simulation, and fixed with LOSS-26 |
| A repaired segment is logged as corrupt at each scan | Fixed: a process logs and counts each segment once. `a_scan_counts_a_corrupt_segment_once` fails without that |
| `UploadSnapshotChunk` has no limit for each peer | Reproduced in simulation, and fixed as SEC-36 was. `one_peers_backlog_of_chunks_does_not_delay_an_upload` fails without that |
| A correct leader gets `censorship`, `silence` or `slowness` votes over slow links | Reproduced, and only speed. With 100 ms each way and a full cap, four runs of 70 s had 0, 0, 3 and 3 leader changes. The default timeouts of 150 and 300 ms are then near the round trip. With 1,000 and 1,500 ms, one run had none, and no such vote. Every run kept finalizing |
| A corrupt rollup fills a correct chain's queue of returns with large expired messages | Not tried. By reading, a return has no payload |
| A liar with the only newer snapshot satisfies HALT-18's rule alone | That rule now applies only while too few current verifiers have a stored snapshot. Reproduced in simulation without that condition; [HALT-18](HALT-18-raised-threshold.md) names the test |
| Pruning visits every segment; a backfill's retry delay is never reset | Not tried. By reading only speed: the write lock is taken for each segment by itself |
| Below a gap, a node answers 4444 for the messages and proof of a transaction whose receipt it serves | Not tried |

## A slow rebuild in a test

`every_rollup_node_is_rebuilt_within_seconds_after_pruning` once took 8.005 s of simulated time against its limit of 8. That did not recur: with
four hung hosts, 16 other seeds took 4.03 to 4.08 s. Of those, 1 s is the wait for a hung storage node's batch, 1 s that for its list of snapshots, and
2 s are two requests for consumed counts.

Those requests shared one lock, so each chain's waited for the timeouts of all others, and for those of pruning and of exports. That is the only delay
that we found which adds up in steps of 1 s, and it grows with the number of chains. Each consumer now has its own lock, and the rebuild takes 3.3 s. We could not confirm that it
caused the failure.

## A refusal after an overload had ended

`f27_only_the_excess_is_refused_and_refusals_end_with_the_overload` failed after an unrelated change of the schedule. A node published a finalized block,
and removed its transactions from the pool in a later job. A client that had seen them finalized was refused in between, because the pool was still
full. Admission now does that removal itself if the pool is half full. The test is unchanged.
