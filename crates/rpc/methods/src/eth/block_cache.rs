//! The JSON of the newest blocks. Wallets read `latest` before each send, and its bloom filter hashes every log.

use std::collections::BTreeMap;
use std::sync::Arc;

use alloy_eips::BlockId;
use parking_lot::Mutex;
use serde_json::value::{RawValue, to_raw_value};
use tokio::sync::OnceCell;

use crate::caller::Caller;
use crate::chain::Chain;
use crate::error::Result;
use crate::view::View;

/// The newest blocks that are cached, each with hashes and with full transactions.
const CACHED_BLOCK_COUNT: u64 = 4;
/// A larger block is shared only by the calls that are waiting for it.
const MAX_CACHED_BYTES: usize = 2 << 20;

pub type BlockJson = Arc<RawValue>;
/// A block's number, and whether its transactions are in full.
type Key = (u64, bool);

#[derive(Default)]
pub struct BlockCache(Mutex<BTreeMap<Key, Arc<OnceCell<Option<BlockJson>>>>>);

impl Chain {
    /// Answers `eth_getBlockByNumber` and `eth_getBlockByHash`.
    pub(super) async fn get_block_json(&self, id: BlockId, has_full_transactions: bool) -> Result<Option<BlockJson>> {
        let view = self.get_view()?;
        let build_json = |id| {
            let caller = Caller::get_current();
            self.query(move |view: &View| {
                let block = view.get_formatted_block(id, has_full_transactions, &caller)?;
                Ok(block.map(|block| to_raw_value(&block)).transpose()?.map(BlockJson::from))
            })
        };
        let cached_numbers = view.number().saturating_sub(CACHED_BLOCK_COUNT - 1)..=view.number();
        let number = match id {
            BlockId::Number(tag) if !tag.is_pending() => Some(view.resolve_number(tag)),
            _ => None,
        };
        let Some(number) = number.filter(|number| cached_numbers.contains(number)) else { return build_json(id).await };
        let (BlockCache(cache), key) = (self.block_cache(), (number, has_full_transactions));
        let cell = {
            let mut cache = cache.lock();
            cache.retain(|(number, _), _| number >= cached_numbers.start());
            cache.entry(key).or_default().clone()
        };
        let json = cell.get_or_try_init(|| build_json(BlockId::number(number))).await?.clone();
        if json.as_ref().is_none_or(|json| json.get().len() > MAX_CACHED_BYTES) {
            cache.lock().remove(&key);
        }
        Ok(json)
    }
}
