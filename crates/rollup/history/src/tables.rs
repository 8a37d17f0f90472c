//! The keyspaces of the key-value store, and the encoding of their keys and values.

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{ChainId, QueueId, codec};
use interlane_runtime::{Keyspace, Store};

use crate::error::{HistoryError, Result};

/// Version of every value, record and index run that this crate stores.
pub(crate) const FORMAT_VERSION: u8 = 1;

/// The first byte of a key in [`Tables::metadata`].
#[derive(Clone, Copy)]
pub(crate) enum Metadata {
    IndexSeed,
    IndexRun,
    Chain,
    Queue,
    Segment,
    HashedReceipts,
    /// The location of the newest record that a row refers to.
    LastRecord,
    /// The resolved count of each queue, by the timestamp of the sample.
    ResolvedCounts = 8,
    /// The entries of a queue that are stored below its retained ones.
    EarlierRanges = 10,
    /// The newest proof of a chain's queue heads.
    OutboxProof,
    /// Present from a chain's import of a snapshot until its backfill has ended.
    PendingBackfill,
}

impl Metadata {
    pub fn build_key(self, suffix: &[u8]) -> Vec<u8> {
        [&[self as u8], suffix].concat()
    }
}

#[derive(Clone)]
pub(crate) struct Tables {
    pub store: Store,
    pub metadata: Keyspace,
    /// By chain and block number.
    pub headers: Keyspace,
    /// Consecutive entries, by queue and the index after the last of them.
    pub entries: Keyspace,
    /// By queue and position.
    pub nodes: Keyspace,
}

impl Tables {
    pub fn open(store: Store) -> Result<Self> {
        Ok(Self {
            metadata: store.open_keyspace("history_metadata")?,
            headers: store.open_keyspace("history_headers")?,
            entries: store.open_keyspace("history_entries")?,
            nodes: store.open_keyspace("history_nodes")?,
            store,
        })
    }
}

pub(crate) fn build_block_key(chain: ChainId, number: u64) -> [u8; 16] {
    (u128::from(chain.0) << 64 | u128::from(number)).to_be_bytes()
}

pub(crate) fn build_queue_key(queue: QueueId, offset: u64) -> Vec<u8> {
    codec::encode(&(queue, offset.to_be_bytes()))
}

pub(crate) fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    codec::encode_versioned(FORMAT_VERSION, value)
}

pub(crate) fn decode_value<T: BorshDeserialize>(bytes: &[u8]) -> Result<T> {
    Ok(codec::decode_versioned(FORMAT_VERSION, bytes)?)
}

pub(crate) fn read_value<T: BorshDeserialize>(keyspace: &Keyspace, key: impl AsRef<[u8]>) -> Result<Option<T>> {
    keyspace.get(key)?.map(|bytes| decode_value(&bytes)).transpose()
}

pub(crate) fn compress_value(value: &impl BorshSerialize) -> Vec<u8> {
    compress_encoding(&encode_value(value))
}

pub(crate) fn compress_encoding(bytes: &[u8]) -> Vec<u8> {
    lz4_flex::compress_prepend_size(bytes)
}

pub(crate) fn decompress_value<T: BorshDeserialize>(bytes: &[u8]) -> Result<T> {
    decode_value(&lz4_flex::decompress_size_prepended(bytes).map_err(|error| HistoryError::Corrupt(error.to_string()))?)
}
