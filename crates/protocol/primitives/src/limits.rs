//! Size limits that are part of the protocol.

/// Depth of the trees that are indexed by [`crate::ChainIndex`].
pub const INDEX_TREE_DEPTH: usize = 11;
/// Chains in one network, the ledger included.
pub const MAX_CHAINS: usize = 1 << INDEX_TREE_DEPTH;
/// Assets in one network.
pub const MAX_ASSETS: usize = u16::MAX as usize;
/// Assets in one network under rules version 1.
pub const MAX_V1_ASSETS: usize = 1024;
/// Encoded size of the registry, which a node fetches in one response. Version 1 cannot reach it with its assets.
pub const MAX_REGISTRY_BYTES: usize = 48 << 20;
/// Supply of one asset. It leaves sums of balances and fees far below the range of [`crate::Amount`].
pub const MAX_SUPPLY: u128 = 1 << 120;
/// Keys of one asset's issuer.
pub const MAX_ISSUER_KEYS: usize = 32;
/// Length of a chain's name, an asset's symbol or name, or a node's address.
pub const MAX_NAME_BYTES: usize = 260;
/// Blocks that must follow a block before it is finalized.
pub const MAX_FINALITY_DEPTH: u64 = 4096;
/// The largest chain id, height or limit that a change can name. JavaScript holds larger integers only approximately.
pub const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;
/// The most blocks to which an activation can raise a limit that bounds the blocks in a node's memory.
pub const MAX_WINDOW_BLOCKS: u64 = 1 << 16;

/// Payload of one message.
pub const MAX_PAYLOAD_BYTES: usize = 120 * 1024;
/// Gas limit of one message on its destination.
pub const MAX_MESSAGE_GAS: u64 = 8_000_000;
/// Gas limit of a sender's callback.
pub const MAX_CALLBACK_GAS: u64 = 1_000_000;
/// Gas that a batch declares for each delivered message or return, on top of the gas of its contract call.
pub const DELIVERY_ENTRY_GAS: u64 = 21_000;
/// Messages or returns in one delivery.
pub const MAX_DELIVERY_ENTRIES: usize = 2048;
/// Encoded size of one delivery. The largest message fits with its deepest proof.
pub const MAX_DELIVERY_BYTES: usize = 256 * 1024;
/// Declared gas of one delivery.
pub const MAX_DELIVERY_GAS: u64 = 250_000_000;

/// A chain's block runs no further transaction or queue entry once it has this many releases.
pub const MAX_BLOCK_RELEASES: u64 = 32_768;
/// Releases in one report. Any block fits, with those of the item that passed [`MAX_BLOCK_RELEASES`].
pub const MAX_REPORT_RELEASES: usize = 40_000;

/// Validators, or nodes of one storage group, after a change.
pub const MAX_GROUP_MEMBERS: usize = 256;

/// Encoded size of one signed transaction.
pub const MAX_TRANSACTION_BYTES: usize = 128 * 1024;
/// Gas limit of one transaction (EIP-7825).
pub const MAX_TRANSACTION_GAS: u64 = 1 << 24;
/// Encoded size of one batch.
pub const MAX_BATCH_BYTES: usize = 1024 * 1024;
/// Declared gas of one batch.
pub const MAX_BATCH_GAS: u64 = 1_000_000_000;
/// Size and declared gas of one batch.
pub const MAX_BATCH_USAGE: crate::Usage = crate::Usage { bytes: MAX_BATCH_BYTES as u64, gas: MAX_BATCH_GAS };
/// The least that a batch counts against a chain's cap on uncommitted bytes, which bounds its uncommitted blocks.
pub const MIN_CHARGED_BYTES: u64 = 8 * 1024;
/// Batches of one upload. Its certificate then fits half of a slot.
pub const MAX_MANIFEST_BATCHES: usize = 2048;
/// Encoded size of all batches of one upload.
pub const MAX_UPLOAD_BYTES: usize = 4 * 1024 * 1024;

/// Encoded size of one chain's forced items in one base block.
pub const MAX_FORCED_BYTES: usize = 1024 * 1024;
/// Declared gas of one chain's forced items in one base block.
pub const MAX_FORCED_GAS: u64 = 1_000_000_000;
/// Encoded size of a base block's body.
pub const MAX_BODY_BYTES: usize = 8 * 1024 * 1024;
/// Encoded size of one slot.
pub const MAX_SLOT_BYTES: usize = 512 * 1024;
