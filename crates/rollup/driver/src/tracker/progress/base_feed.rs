//! Applies the base feed, and keeps the chain's records from the finalized one to the head's.

use interlane_follower::BaseEvent;
use interlane_primitives::{BlockRef, ChainIndex, ChainRecord, Feature, Height, Inclusion};
use interlane_runtime::Instant;

use super::ChainProgress;
use super::unchecked::UncheckedCommitment;
use crate::inputs::get_window_length;
use crate::timing::record_stage;

/// The chain's record under one base header.
#[derive(Clone)]
pub(crate) struct BaseRecord {
    pub header: BlockRef,
    pub chain: Inclusion<ChainRecord>,
    pub received_at: Instant,
}

impl ChainProgress {
    /// Starts again from a finalized record, after which the feed continues.
    pub fn apply_base_checkpoint(&mut self, record: BaseRecord) {
        self.finalized_height = record.header.height;
        self.reorg_count += 1;
        self.inputs.reset(record.chain.record.input);
        let commitment = record.chain.record.commitment;
        self.push_unchecked(UncheckedCommitment {
            commitment,
            commit_height: 0,
            previous_number: commitment.block_number,
            finalized_at: record.received_at,
        });
        self.records = [record].into();
    }

    /// Applies one log entry, and returns whether it concerned the chain.
    pub fn apply_base_event(&mut self, index: ChainIndex, event: &BaseEvent, now: Instant) -> bool {
        let header = &event.block.header;
        self.parameters = self.genesis_parameters.get_effective(header);
        let policy = header.rules.version.has(Feature::CertifiedHistory).then_some(&event.block.registry.rules.history);
        self.snapshot_interval = policy.map(|policy| policy.get_snapshot_interval(self.parameters.block_time_ms));
        let update = event.block.find_chain(index);
        let before = (self.inputs.start().number, self.inputs.get_tip(), self.records.len());
        self.inputs.apply_base_block(header, update.map_or(&[], |update| &update.inputs), now);
        if !event.dropped.is_empty() {
            self.reorg_count += 1;
            self.reorged_at = now;
        }
        self.records.retain(|record| record.header.height < header.height);
        if let Some(update) = update {
            let number = update.chain.record.commitment.block_number;
            if let Some(block) = self.get_pending_block(number).filter(|_| number > self.get_committed_number()) {
                record_stage("inclusion", now - block.executed_at);
            }
            self.records.push_back(BaseRecord {
                header: event.block.to_ref(),
                chain: update.chain.clone(),
                received_at: now,
            });
        }

        self.finalized_height = self.finalized_height.max(header.finalized.height);
        while let Some(next) = self.records.get(1).filter(|record| record.header.height <= self.finalized_height) {
            let commitment = next.chain.record.commitment;
            if commitment != self.records[0].chain.record.commitment {
                record_stage("finality", now - next.received_at);
                let (commit_height, previous_number) =
                    (next.header.height, self.records[0].chain.record.commitment.block_number);
                self.push_unchecked(UncheckedCommitment {
                    commitment,
                    commit_height,
                    previous_number,
                    finalized_at: now,
                });
            }
            self.records.pop_front();
        }
        // Once the next input has left the window, a replay starts here, and not at the last input of a long idle chain.
        if let (Some(height), Some(block)) = (self.find_resume_height(), &mut self.finalized) {
            block.resume_height = height;
        }
        self.inputs.prune(u64::MAX, self.finalized_height.saturating_sub(get_window_length(&self.parameters)));
        update.is_some() || before != (self.inputs.start().number, self.inputs.get_tip(), self.records.len())
    }

    pub fn get_finalized_record(&self) -> Option<&BaseRecord> {
        self.records.front()
    }

    /// Returns the number of the newest finalized input.
    pub fn get_finalized_input_number(&self) -> u64 {
        self.records.front().map_or(0, |record| record.chain.record.input.number)
    }

    /// Returns the block number of the newest commitment on the base layer, finalized or not.
    pub fn get_committed_number(&self) -> u64 {
        self.records.back().map_or(0, |record| record.chain.record.commitment.block_number)
    }

    /// Returns the record as of base block `height`, or the finalized record if that is newer.
    pub fn find_record(&self, height: Height) -> Option<&BaseRecord> {
        self.records.iter().rfind(|record| record.header.height <= height).or(self.records.front())
    }
}
