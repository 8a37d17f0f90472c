# STUCK-86: the docs said that a replica with a retention recomputes skipped receipts

**Found by** a model tester of the core, in plain use.

**Symptom.** A new read replica with `retention_ms` loaded a snapshot of a rollup with 900 blocks. Every earlier receipt then gave error 4444, although nothing was pruned. Without the setting they returned.

**Cause.** The behaviour is that of 8b6a3d3, whose docs said that no node with a retention recomputes them. [LOSS-4's replay](LOSS-4-replay-from-older-snapshots.md) changed that for operators and
verifiers, and we rewrote the sentence for all nodes.

**Result.** Only the docs changed: they again say what a replica does, and promise what 8b6a3d3 promised. The answer names its cause, and the rollup's nodes have the data.
Running the replay on replicas was not tried. It needs older snapshots and batches from the storage group, which a replica with an upstream may not contact.

**Test.** None, and the tester's case still fails: it asserts the removed sentence.
