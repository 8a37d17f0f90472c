//! The stored form of a state: the entries that differ from the genesis, and one small checkpoint.

use std::collections::BTreeSet;
use std::sync::Arc;

use alloy_primitives::keccak256;
use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use interlane_channel::{Channel, Channels};
use interlane_primitives::codec::DecodeError;
use interlane_primitives::{Amount, AssetIndex, AssetTotals, Bytes, ChainIndex, Hash, Hashable, codec};
use revm::primitives::eip170::MAX_CODE_SIZE;

use crate::flows::{Flows, Releases};
use crate::layered_trie::LayeredTrie;
use crate::layout::{KeyKind, decode_balance, find_balance_asset};
use crate::state::{ChainContext, StateVersion};
use crate::{BlockHeader, ChainState, RestoreError};

/// Version of the checkpoint and of the entries that go with it.
pub const CHECKPOINT_VERSION: u8 = 3;
/// The same without `releases`.
const OLDEST_CHECKPOINT_VERSION: u8 = 2;

/// The key of a bytecode entry: the code's hash and a zero byte.
type CodeKey = [u8; 33];
/// The key of a channel's entry: the peer's big-endian index. Every other key is a trie key.
type ChannelKey = [u8; 2];

/// The entries that one block wrote.
#[derive(Debug, Default)]
pub struct StateChanges {
    pub(crate) values: HashMap<Hash, Hash>,
    /// The keys of `values`, with their values before the block.
    pub(crate) previous_values: Arc<Vec<(Hash, Hash)>>,
    codes: Vec<(CodeKey, Bytes)>,
    channels: Vec<(ChannelKey, Vec<u8>)>,
}

impl StateChanges {
    /// Returns keys and values in no fixed order. A store keeps the last value of each key, and deletes none: a
    /// zero value overrides the genesis.
    pub fn iter_entries(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let values = self.values.iter().map(|(key, value)| (&key[..], &value[..]));
        let channels = self.channels.iter().map(|(key, channel)| (&key[..], &channel[..]));
        values.chain(channels).chain(self.codes.iter().map(|(key, code)| (&key[..], &code[..])))
    }

    /// Returns each changed balance as its asset, its amount in `parent` and its new amount, in no fixed order.
    pub fn iter_balance_changes(&self, parent: &ChainState) -> impl Iterator<Item = (AssetIndex, Amount, Amount)> {
        self.values.iter().filter_map(|(key, value)| {
            Some((find_balance_asset(key)?, decode_balance(&parent.0.trie.get(key)), decode_balance(value)))
        })
    }

    pub(crate) fn insert_changed_channels(&mut self, parent: &Channels, channels: &Channels) {
        let encode_channel =
            |index: ChainIndex| Some((index.0.to_be_bytes(), codec::encode(channels.get_channel(index)?)));
        self.channels
            .extend(channels.list_changed_records(parent).into_iter().filter_map(|(index, _)| encode_channel(index)));
    }

    pub(crate) fn insert_code(&mut self, hash: Hash, code: Bytes) {
        let mut key = [0; 33];
        key[..32].copy_from_slice(hash.as_slice());
        self.codes.push((key, code));
    }
}

/// Returns the peer's index and the channel in an entry of [`StateChanges::iter_entries`], if the entry is a channel's.
pub fn decode_channel_entry(key: &[u8], value: &[u8]) -> Option<Result<(ChainIndex, Channel), DecodeError>> {
    let index = ChainIndex(u16::from_be_bytes(ChannelKey::try_from(key).ok()?));
    Some(codec::decode(value).map(|channel| (index, channel)))
}

/// Everything outside the entries. A commitment binds each field.
#[derive(BorshSerialize, BorshDeserialize)]
struct Checkpoint {
    header: BlockHeader,
    old_totals: Arc<Vec<AssetTotals>>,
    releases: Option<Releases>,
}

impl Checkpoint {
    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        if bytes.first() != Some(&OLDEST_CHECKPOINT_VERSION) {
            return codec::decode_versioned(CHECKPOINT_VERSION, bytes);
        }
        let (header, old_totals) = codec::decode_versioned(OLDEST_CHECKPOINT_VERSION, bytes)?;
        Ok(Self { header, old_totals, releases: None })
    }
}

/// Returns the length of the release log in the result of [`ChainState::encode_checkpoint`].
pub fn read_release_count(checkpoint: &[u8]) -> Result<u64, DecodeError> {
    Ok(Checkpoint::decode(checkpoint)?.releases.map_or(0, |releases| releases.log.leaf_count()))
}

impl ChainState {
    /// Encodes the header and the flows.
    pub fn encode_checkpoint(&self) -> Vec<u8> {
        let Flows { old_totals, releases } = self.0.flows.clone();
        let checkpoint = Checkpoint { header: self.0.header, old_totals, releases };
        codec::encode_versioned(CHECKPOINT_VERSION, &checkpoint)
    }

    /// Rebuilds a later state from this genesis state, the entries of all blocks up to it, and its checkpoint.
    ///
    /// The input may be untrusted: the result is right if its [`Self::compute_report`] equals a finalized commitment.
    /// A clone of `self` keeps the memory of the replaced trie nodes from being reused.
    pub fn restore(
        self,
        entries: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
        checkpoint: &[u8],
    ) -> Result<Self, RestoreError> {
        let Checkpoint { header, old_totals, releases } = Checkpoint::decode(checkpoint)?;
        let genesis = Arc::unwrap_or_clone(self.0);
        if header.chain != genesis.header.chain {
            return Err(RestoreError::WrongChain { expected: genesis.header.chain, actual: header.chain });
        }
        // The hash of block 0 does not cover its header.
        let header = if header.number == 0 { genesis.header } else { header };
        // Code that another descendant of the genesis has deployed must not hide a missing entry.
        let context = ChainContext { codes: genesis.context.codes.without_deployed_codes(), ..*genesis.context };
        let mut code_hashes = BTreeSet::new();
        let mut channels: Vec<_> =
            genesis.channels.iter_channels().map(|(index, channel)| (index, channel.clone())).collect();
        let trie_entries = entries.into_iter().map(|(key, value)| {
            let (key, value) = (key.as_ref(), value.as_ref());
            if let (Ok(key), Ok(value)) = (Hash::try_from(key), Hash::try_from(value)) {
                code_hashes.extend(KeyKind::CodeHash.matches(&key).then_some(value));
                return Ok(Some((key, value)));
            } else if let Some(channel) = decode_channel_entry(key, value) {
                channels.push(channel?);
            } else if key.len() == size_of::<CodeKey>() && value.len() <= MAX_CODE_SIZE && keccak256(value) == key[..32]
            {
                context.codes.insert(Hash::from_slice(&key[..32]), Bytes::copy_from_slice(value));
            } else {
                return Err(RestoreError::MalformedEntry { key_length: key.len(), value_length: value.len() });
            }
            Ok(None)
        });
        let trie = genesis.trie.compute_trie().clone();
        drop(genesis.trie);
        let trie = itertools::process_results(trie_entries, |entries| trie.load_entries(entries.flatten()))?;
        if let Some(hash) = code_hashes.into_iter().find(|hash| !context.codes.contains(hash)) {
            return Err(RestoreError::MissingCode(hash));
        }
        Ok(Self(Arc::new(StateVersion {
            context: Arc::new(context),
            registry: genesis.registry,
            header,
            block_hash: header.compute_hash(),
            trie: LayeredTrie::new(trie),
            channels: Channels::restore(genesis.channels.network_id(), header.chain, channels)?,
            flows: Flows { old_totals, releases },
        })))
    }
}
