//! Positions in a wallet's list, and where a page of it starts.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::str::FromStr;

use interlane_primitives::ChainId;
use interlane_rpc_types::MessageStatus;

/// The time of a message's sending, its source, its block and transaction there, its destination and its nonce.
pub(super) type Position = [u64; 6];

/// Returns the position of `message`. Without its sending step, the time is that of its delivery, or else 0.
pub(super) fn get_position(message: &MessageStatus) -> Position {
    let timestamp_ms = message.queued.as_ref().or(message.delivered.as_ref()).map_or(0, |step| step.timestamp_ms);
    let (block, index) = message.queued.as_ref().map_or((0, 0), |step| (step.block_number, step.transaction_index));
    [timestamp_ms, message.source.0, block, index, message.destination.0, message.nonce]
}

/// Selects the messages of a wallet that are older than those of earlier pages. The default selects the newest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WalletCursor {
    /// Earlier pages have the messages from this position on.
    pub(super) end: Position,
    /// Earlier pages have the wallet's messages in these blocks and in later ones.
    pub(super) end_blocks: BTreeMap<ChainId, u64>,
}

impl Default for WalletCursor {
    fn default() -> Self {
        Self { end: [u64::MAX; 6], end_blocks: BTreeMap::new() }
    }
}

impl Display for WalletCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let numbers = self.end.into_iter().chain(self.end_blocks.iter().flat_map(|(chain, &block)| [chain.0, block]));
        formatter.write_str(&Vec::from_iter(numbers.map(|number| number.to_string())).join("-"))
    }
}

impl FromStr for WalletCursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_numbers = || {
            let numbers: Vec<u64> = text.trim().split('-').map(|number| number.parse().ok()).collect::<Option<_>>()?;
            let (&end, blocks) = numbers.split_first_chunk()?;
            let (pairs, []) = blocks.as_chunks() else { return None };
            Some(Self { end, end_blocks: pairs.iter().map(|&[chain, block]| (ChainId(chain), block)).collect() })
        };
        parse_numbers().ok_or("expected the cursor that an earlier page gave")
    }
}
