//! Confirms what no block hash covers: a block's commitment and, before rules version 4, the details of its receipts.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interlane_history::{BlockCommitment, CopiedBlock};
use interlane_wire::rollup::{BlockSummary, GetBlockSummaries};
use itertools::Itertools;

use super::Backfill;

const MAX_CONCURRENT_LOOKUPS: usize = 16;

/// The verifiers' summaries of one block.
struct Votes<'a> {
    summaries: Vec<&'a BlockSummary>,
    credible_count: usize,
}

impl Votes<'_> {
    fn confirms_details(&self, block: &CopiedBlock) -> bool {
        let is_equal = |summary: &&&BlockSummary| summary.details == block.unverified_details;
        block.unverified_details.is_none() || self.summaries.iter().filter(is_equal).count() >= self.credible_count
    }

    fn iter_commitments(&self) -> impl Iterator<Item = Option<BlockCommitment>> {
        let convert = |(state_root, base_height)| BlockCommitment { state_root, base_height };
        self.summaries.iter().map(move |summary| summary.commitment.map(convert))
    }

    /// Returns the commitment, or its absence, that a correct verifier states.
    fn find_commitment(&self) -> Option<Option<BlockCommitment>> {
        let count_votes = |value| self.iter_commitments().filter(|&other| other == value).count();
        self.iter_commitments().filter(|&value| count_votes(value) >= self.credible_count).max_by_key(Option::is_some)
    }
}

impl Backfill {
    /// Truncates `blocks` at the first with unconfirmed details, and replaces each commitment by a confirmed one.
    pub(super) async fn confirm_blocks(&self, blocks: &mut Vec<CopiedBlock>) {
        let request = &GetBlockSummaries {
            chain: self.history.chain_id(),
            end: blocks.first().map_or(0, |newest| newest.header.header.number + 1),
            count: blocks.len() as u32,
            includes_details: blocks.iter().any(|block| block.unverified_details.is_some()),
        };
        let (verifiers, credible_count) = self.list_verifiers();
        let mut calls = FuturesUnordered::from_iter(verifiers.into_iter().map(|peer| self.call_peer(peer, request)));
        let mut responses = Vec::new();
        fn count_votes(responses: &[Vec<BlockSummary>], index: usize, credible_count: usize) -> Votes<'_> {
            Votes { summaries: responses.iter().filter_map(|response| response.get(index)).collect(), credible_count }
        }
        while let Some(response) = calls.next().await {
            responses.extend(response);
            let is_decided = |(index, block)| {
                let votes = count_votes(&responses, index, credible_count);
                votes.confirms_details(block) && votes.find_commitment().is_some()
            };
            if blocks.iter().enumerate().all(is_decided) {
                break;
            }
        }
        let mut commitments = Vec::new();
        for (index, block) in blocks.iter().enumerate() {
            let votes = count_votes(&responses, index, credible_count);
            if !votes.confirms_details(block) {
                break;
            }
            commitments.push(self.select_commitment(block, votes));
        }
        let commitments: Vec<_> = futures::stream::iter(commitments).buffered(MAX_CONCURRENT_LOOKUPS).collect().await;
        // Without validators, a lookup's failure says nothing about the commitment.
        blocks.truncate(if self.node.base.check_feed().is_ok() { commitments.len() } else { 0 });
        blocks.iter_mut().zip(commitments).for_each(|(block, commitment)| block.header.commitment = commitment);
    }

    /// If too few verifiers have `block`, the validators prove its commitment, unless they have pruned it.
    async fn select_commitment(&self, block: &CopiedBlock, votes: Votes<'_>) -> Option<BlockCommitment> {
        if let Some(commitment) = votes.find_commitment() {
            return commitment;
        }
        let candidates = votes.iter_commitments().chain([block.header.commitment]).flatten();
        let heights = Vec::from_iter(candidates.map(|candidate| candidate.base_height).unique());
        for base_height in heights.into_iter().filter(|&height| height > 0) {
            if let Ok((_, chain, _)) = self.driver.proofs.fetch_record(Some(base_height)).await
                && chain.record.commitment.block_number == block.header.header.number
            {
                return Some(BlockCommitment { state_root: chain.record.commitment.state_root, base_height });
            }
        }
        None
    }
}
