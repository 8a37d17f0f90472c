//! Whatever a proof verifier accepts under a fixed root is true.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use interlane_channel::{Channels, ChannelsUpdater, MemoryOutboxStore, ProvenDelivery, build_delivery};
use interlane_merkle::*;
use interlane_primitives::*;

use crate::Target;

const NETWORK_ID: NetworkId = NetworkId(Hash::repeat_byte(1));

static HASHES: LazyLock<Vec<Hash>> = LazyLock::new(|| (0..21u8).map(|index| hash_value("fuzz", &index)).collect());
static TRIE: LazyLock<StateTrie> =
    LazyLock::new(|| StateTrie::from_entries(HASHES[3..].iter().map(|key| (*key, !*key)).collect()));
static CHAINS_ROOT: LazyLock<Hash> = LazyLock::new(|| {
    let chain = &create_delivery(0..1).chain;
    compute_index_root(chain.record.compute_hash(), &chain.proof).unwrap()
});

/// Returns the delivery of `range` of a fixed queue of 21 messages.
pub fn create_delivery(range: Range<u64>) -> Arc<Delivery> {
    let (source, destination) = (ChainId(1), ChainId(2));
    let mut updater = ChannelsUpdater::new(Channels::new(NETWORK_ID, source), 0);
    for nonce in 0..21 {
        updater.send(ChainIndex(1), Message { source, destination, nonce, ..Message::default() }).unwrap();
    }
    let (channels, appends) = updater.finish();
    let mut store = MemoryOutboxStore::default();
    store.extend(appends);
    let commitment = Commitment { chain: source, outbox_root: channels.outbox_root(), ..Commitment::default() };
    let chain =
        Inclusion { record: ChainRecord { commitment, ..ChainRecord::default() }, proof: IndexProof::default() };
    let channel = channels.prove_record(ChainIndex(1)).unwrap();
    Arc::new(build_delivery(&store, BlockRef::default(), chain, channel, QueueKind::Messages, range).unwrap())
}

pub const DELIVERIES: Target = Target {
    check: |bytes| {
        let Ok((delivery, start, end)) = codec::decode::<(Arc<Delivery>, u64, u64)>(bytes) else { return false };
        let Ok(proven) = ProvenDelivery::new(NETWORK_ID, delivery.clone()) else { return false };
        let (trimmed, is_valid) =
            (proven.trim(start..end), proven.verify_finality(0, 0, |_| (Hash::ZERO, *CHAINS_ROOT)).is_ok());
        if is_valid {
            assert_eq!(delivery, create_delivery(delivery.start..delivery.end()));
            assert!(trimmed.into_iter().all(|trimmed| trimmed == create_delivery(start..end)));
        }
        is_valid
    },
    list_seeds: || [0..1, 3..9, 18..21].map(|range| codec::encode(&(create_delivery(range), 4u64, 6u64))).to_vec(),
};

pub const STATE_PROOFS: Target = Target {
    check: |bytes| {
        let Ok((key, proof)) = codec::decode::<(Hash, StateProof)>(bytes) else { return false };
        verify_state_proof(TRIE.root(), &key, &proof).inspect(|value| assert_eq!(*value, TRIE.get(&key))).is_ok()
    },
    list_seeds: || HASHES[..6].iter().map(|key| codec::encode(&(key, TRIE.prove(key)))).collect(),
};

pub const LIST_PROOFS: Target = Target {
    check: |bytes| {
        let Ok((leaf, proof)) = codec::decode::<(Hash, ListProof)>(bytes) else { return false };
        let result = verify_list_element(compute_list_root(&HASHES), leaf, &proof);
        result.inspect(|()| assert_eq!(leaf, HASHES[proof.index as usize])).is_ok()
    },
    list_seeds: || {
        [0, 20].map(|index| codec::encode(&(HASHES[index], prove_list_element(&HASHES, index).unwrap()))).to_vec()
    },
};
