//! Shared sequencer: batcher and leader.
