//! The form of a state in a snapshot: the entries that differ from the genesis, and one small checkpoint.

use std::collections::BTreeSet;
use std::sync::Arc;

use alloy_primitives::keccak256;
use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use interlane_channel::{Channel, Channels};
use interlane_merkle::{MountainRange, StateTrie};
use interlane_primitives::codec::DecodeError;
use interlane_primitives::{Amount, AssetIndex, AssetTotals, Bytes, ChainIndex, Hash, Hashable, codec};
use revm::primitives::eip170::MAX_CODE_SIZE;

use crate::flows::{Flows, Releases};
use crate::layered_trie::LayeredTrie;
use crate::layout::{KeyKind, decode_balance, find_balance_asset};
use crate::state::StateVersion;
use crate::{BlockHeader, ChainState, RestoreError};

/// Version of the checkpoint and of the entries that go with it.
pub const CHECKPOINT_VERSION: u8 = 3;
/// The same without `releases`.
const OLDEST_CHECKPOINT_VERSION: u8 = 2;

/// The key of a bytecode entry: the code's hash and a zero byte.
pub type CodeKey = [u8; 33];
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
    /// Returns keys and values in no fixed order. A snapshot keeps the last value of each key, and deletes none: a
    /// zero value overrides the genesis.
    pub fn iter_entries(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let values = self.values.iter().map(|(key, value)| (&key[..], &value[..]));
        values.chain(self.iter_channel_entries()).chain(self.codes.iter().map(|(key, code)| (&key[..], &code[..])))
    }

    /// Returns those of [`Self::iter_entries`] that are channels.
    pub fn iter_channel_entries(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.channels.iter().map(|(key, channel)| (&key[..], &channel[..]))
    }

    /// Returns the number of changed trie keys.
    pub fn count_changed_keys(&self) -> usize {
        self.values.len()
    }

    /// Returns each changed balance as its asset, its amount in `parent` and its new amount, in no fixed order.
    pub fn iter_balance_changes(&self, parent: &ChainState) -> impl Iterator<Item = (AssetIndex, Amount, Amount)> {
        self.values.iter().filter_map(|(key, value)| {
            Some((find_balance_asset(key)?, decode_balance(&parent.0.trie.get(key)), decode_balance(value)))
        })
    }

    pub(crate) fn insert_changed_channels(&mut self, parent: &Channels, channels: &Channels) {
        let encode_channel = |(index, _)| Some(encode_channel_entry(index, channels.get_channel(index)?));
        self.channels.extend(channels.list_changed_records(parent).into_iter().filter_map(encode_channel));
    }

    pub(crate) fn insert_code(&mut self, hash: Hash, code: Bytes) {
        self.codes.push((build_code_key(&hash), code));
    }
}

/// Returns the key of the entry that holds the code with `hash`.
pub fn build_code_key(hash: &Hash) -> CodeKey {
    std::array::from_fn(|index| hash.get(index).copied().unwrap_or(0))
}

fn encode_channel_entry(index: ChainIndex, channel: &Channel) -> (ChannelKey, Vec<u8>) {
    (index.0.to_be_bytes(), codec::encode(channel))
}

/// Returns the peer's index and the channel in an entry of [`StateChanges::iter_entries`], if the entry is a channel's.
pub fn decode_channel_entry(key: &[u8], value: &[u8]) -> Option<Result<(ChainIndex, Channel), DecodeError>> {
    let index = ChainIndex(u16::from_be_bytes(ChannelKey::try_from(key).ok()?));
    Some(codec::decode(value).map(|channel| (index, channel)))
}

/// Separates a stream of untrusted entries into those of the trie, the channels and the code.
#[derive(Default)]
pub struct EntryDecoder {
    channels: Vec<(ChainIndex, Channel)>,
    /// The hashes that the trie entries name.
    used_code_hashes: BTreeSet<Hash>,
    present_code_hashes: BTreeSet<Hash>,
}

/// What an [`EntryDecoder`] has found beside the trie entries.
pub struct DecodedEntries {
    pub channels: Vec<(ChainIndex, Channel)>,
    /// The hashes of the code entries that a trie entry names.
    pub code_hashes: BTreeSet<Hash>,
}

impl EntryDecoder {
    /// Checks an entry, and returns it if it belongs to the trie.
    pub fn decode_entry(&mut self, key: &[u8], value: &[u8]) -> Result<Option<(Hash, Hash)>, RestoreError> {
        if let (Ok(key), Ok(value)) = (Hash::try_from(key), Hash::try_from(value)) {
            self.used_code_hashes.extend(find_code_hash(&(key, value)));
            return Ok(Some((key, value)));
        } else if let Some(channel) = decode_channel_entry(key, value) {
            self.channels.push(channel?);
        } else if key.len() == size_of::<CodeKey>()
            && value.len() <= MAX_CODE_SIZE
            && let hash = keccak256(value)
            && key == build_code_key(&hash)
        {
            self.present_code_hashes.insert(hash);
        } else {
            return Err(RestoreError::MalformedEntry { key_length: key.len(), value_length: value.len() });
        }
        Ok(None)
    }

    /// Checks that each code hash of the trie entries has an entry or, by `is_allocated`, is in the genesis.
    pub fn finish(self, is_allocated: impl Fn(&Hash) -> bool) -> Result<DecodedEntries, RestoreError> {
        let Self { channels, used_code_hashes, present_code_hashes } = self;
        if let Some(&hash) = used_code_hashes.difference(&present_code_hashes).find(|hash| !is_allocated(hash)) {
            return Err(RestoreError::MissingCode(hash));
        }
        Ok(DecodedEntries { channels, code_hashes: &used_code_hashes & &present_code_hashes })
    }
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

/// What a checkpoint tells without a state.
pub struct CheckpointSummary {
    pub header: BlockHeader,
    /// The [`Commitment::flow_hash`](interlane_primitives::Commitment::flow_hash) of its block.
    pub flow_hash: Hash,
    /// Empty under rules version 1.
    pub release_log: MountainRange,
}

/// Decodes an untrusted result of [`ChainState::encode_checkpoint`]. Only the newest version is accepted, so a block has
/// one encoding.
pub fn summarize_checkpoint(checkpoint: &[u8]) -> Result<CheckpointSummary, DecodeError> {
    let Checkpoint { header, old_totals, releases } = codec::decode_versioned(CHECKPOINT_VERSION, checkpoint)?;
    let flows = Flows { old_totals, releases };
    let flow_hash = flows.compute_hash();
    Ok(CheckpointSummary {
        header,
        flow_hash,
        release_log: flows.releases.map(|releases| releases.log).unwrap_or_default(),
    })
}

/// Returns the hash of the code that the trie entry names, if it names one. A cleared delegation leaves zero.
pub fn find_code_hash((key, value): &(Hash, Hash)) -> Option<Hash> {
    (KeyKind::CodeHash.matches(key) && !value.is_zero()).then_some(*value)
}

impl ChainState {
    /// Encodes the header and the flows.
    pub fn encode_checkpoint(&self) -> Vec<u8> {
        let Flows { old_totals, releases } = self.0.flows.clone();
        let checkpoint = Checkpoint { header: self.0.header, old_totals, releases };
        codec::encode_versioned(CHECKPOINT_VERSION, &checkpoint)
    }

    /// Returns the entries of all channels, in ascending order.
    pub fn iter_channel_entries(&self) -> impl Iterator<Item = (impl AsRef<[u8]> + use<>, Vec<u8>)> {
        self.0.channels.iter_channels().map(|(index, channel)| encode_channel_entry(index, channel))
    }

    /// Builds a later state in memory from this one, the entries of all blocks in between, and its checkpoint.
    ///
    /// The input may be untrusted: the result is right if its [`Self::compute_report`] equals a finalized commitment.
    /// The entries must hold the code of each contract that they create.
    pub fn restore(
        &self,
        entries: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
        checkpoint: &[u8],
    ) -> Result<Self, RestoreError> {
        let (mut decoder, mut trie_entries) = (EntryDecoder::default(), Vec::new());
        decoder.channels.extend(self.0.channels.iter_channels().map(|(index, channel)| (index, channel.clone())));
        for (key, value) in entries {
            let (key, value) = (key.as_ref(), value.as_ref());
            trie_entries.extend(decoder.decode_entry(key, value)?);
            if key.len() == size_of::<CodeKey>() {
                self.0.context.codes.insert(Hash::from_slice(&key[..32]), Bytes::copy_from_slice(value));
            }
        }
        let channels = decoder.finish(|_| false)?.channels;
        self.0.restore(self.compute_trie().update(trie_entries), channels, checkpoint)
    }
}

impl StateVersion {
    /// Returns the state of this one's chain that has `trie`, `channels` and `checkpoint`.
    pub(crate) fn restore(
        &self,
        trie: StateTrie,
        channels: Vec<(ChainIndex, Channel)>,
        checkpoint: &[u8],
    ) -> Result<ChainState, RestoreError> {
        let Checkpoint { header, old_totals, releases } = Checkpoint::decode(checkpoint)?;
        if header.chain != self.header.chain {
            return Err(RestoreError::WrongChain { expected: self.header.chain, actual: header.chain });
        }
        // The hash of block 0 does not cover its header.
        let header = if header.number == 0 { self.header } else { header };
        Ok(ChainState(Arc::new(Self {
            context: self.context.clone(),
            registry: self.registry.clone(),
            header,
            block_hash: header.compute_hash(),
            trie: LayeredTrie::new(trie),
            channels: Channels::restore(self.channels.network_id(), header.chain, channels)?,
            flows: Flows { old_totals, releases },
        })))
    }
}
