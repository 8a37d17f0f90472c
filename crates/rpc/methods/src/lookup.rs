//! Finds what the finalized blocks hold under a hash: in the recent index, in an earlier search's result, or on disk.

use std::sync::Arc;
use std::time::Instant;

use interlane_execution::ChainBlock;
use interlane_primitives::{ChainId, Hash};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::error::Result;
use crate::interlane::describe_message;
use crate::recent_index::{LookupResult, ReceiptSummary};
use crate::view::View;

const SEARCH_CACHE_BYTES: u64 = 64 << 20;
const SEARCH_CACHE_ITEMS: usize = 200_000;

/// The result of searching the blocks up to `last_number` on disk. With the recent index, it stays current until a
/// backfill adds blocks.
#[derive(Clone)]
struct Search {
    lookup_result: LookupResult,
    backfill_version: u64,
    last_number: u64,
}

#[derive(Clone)]
struct SearchWeighter;

impl Weighter<(ChainId, Hash), Search> for SearchWeighter {
    fn weight(&self, _: &(ChainId, Hash), search: &Search) -> u64 {
        (size_of::<(ChainId, Hash, Search)>() + search.lookup_result.count_bytes()) as u64
    }
}

/// The searches of all chains. Clients poll for a message on its destination, where each search finds nothing.
pub struct SearchCache(Cache<(ChainId, Hash), Search, SearchWeighter>);

impl Default for SearchCache {
    fn default() -> Self {
        Self(Cache::with_weighter(SEARCH_CACHE_ITEMS, SEARCH_CACHE_BYTES, SearchWeighter))
    }
}

impl View {
    /// Returns the recent index's findings, which can be newer than this view, and the first block that they cover.
    pub fn find_recent(&self, hash: Hash) -> (LookupResult, u64) {
        let (index, next_number) = (&self.indexes.recent, self.number() + 1);
        let found = index.read().find(hash, self.number());
        let update_and_find = || {
            let (mut index, now) = (index.write(), Instant::now());
            let first_missing = index.get_next_number().unwrap_or_else(|| {
                index.start_at(next_number, now);
                next_number
            });
            for number in first_missing..next_number {
                index.add_block(&self.history.get_unsynced_block(number)?.1, now);
            }
            index.find(hash, self.number())
        };
        found.or_else(update_and_find).unwrap_or((LookupResult::default(), next_number))
    }

    /// Adds the findings of older blocks to `recent`, the result of [`Self::find_recent`].
    pub fn complete_lookup(&self, hash: Hash, (recent, first_number): (LookupResult, u64)) -> Result<LookupResult> {
        if recent.is_complete() {
            return Ok(recent);
        }
        let (SearchCache(cache), key) = (&self.node.searches, (self.chain_id(), hash));
        let backfill_version = self.history.get_backfill_version();
        let is_current = |search: &Search| {
            search.lookup_result.receipt.is_some()
                || (Some(search.backfill_version) == backfill_version && search.last_number + 1 >= first_number)
        };
        if let Some(search) = cache.get(&key).filter(is_current) {
            return Ok(recent.merge(search.lookup_result));
        }
        self.check_blocking()?;
        // The index can have started after this view's block.
        let last_number = self.number().max(first_number - 1);
        let find_in_block = |block: &ChainBlock| {
            let index = block.receipts.iter().position(|receipt| receipt.hash == hash);
            let receipt = index.map(|index| ReceiptSummary::new(block, index));
            LookupResult { receipt, message: describe_message(block, hash).map(Arc::new) }
        };
        let blocks = self.history.find_blocks_by_hash(hash, last_number)?;
        let lookup_result =
            blocks.iter().map(|block| find_in_block(block)).fold(LookupResult::default(), LookupResult::merge);
        if let Some(backfill_version) = backfill_version {
            cache.insert(key, Search { lookup_result: lookup_result.clone(), backfill_version, last_number });
        }
        Ok(recent.merge(lookup_result))
    }

    pub fn find_all(&self, hash: Hash) -> Result<LookupResult> {
        self.complete_lookup(hash, self.find_recent(hash))
    }
}
