//! Whatever part of a snapshot is accepted under a fixed commitment is true.

use std::sync::LazyLock;

use interlane_channel::{Channels, ChannelsUpdater, MemoryOutboxStore, OutboxStore, append_releases};
use interlane_execution::{BlockHeader, CHECKPOINT_VERSION, summarize_checkpoint};
use interlane_merkle::{KeyPrefix, MountainRange, StateTrie, hash_subtrees, select_authentic_nodes};
use interlane_primitives::*;
use interlane_snapshot::{
    Manifest, StateChunk, VerifiedManifest, encode_queue_chunk, verify_codes, verify_queue_chunk, verify_state_chunk,
};
use interlane_state_store::{Entry, compute_changes, encode_entries, split_into_shards};

use crate::Target;

const NETWORK_ID: NetworkId = NetworkId(Hash::repeat_byte(1));
const QUEUE: QueueId = QueueId { producer: ChainId(1), consumer: ChainId(2), kind: QueueKind::Messages };
const CODES: [&[u8]; 2] = [b"first code", b"second"];

struct Snapshot {
    entries: Vec<Entry>,
    outbox: MemoryOutboxStore,
    manifest: VerifiedManifest,
}

static SNAPSHOT: LazyLock<Snapshot> = LazyLock::new(|| {
    let create_entry =
        |index: u8| (hash_value("fuzz", &index), Hash::left_padding_from(&vec![7; 1 + usize::from(index)]));
    let mut entries = Vec::from_iter((0..32).map(create_entry));
    entries.sort();
    let (mut updater, mut release_log) =
        (ChannelsUpdater::new(Channels::new(NETWORK_ID, QUEUE.producer), 0), MountainRange::default());
    for nonce in 0..21 {
        let terms = Some(MessageTerms { release_index: updater.release_count(), ..MessageTerms::default() });
        let (source, destination, amount) = (QUEUE.producer, QUEUE.consumer, (nonce % 3).into());
        updater
            .send(ChainIndex(1), Message { source, destination, nonce, amount, terms, ..Message::default() })
            .unwrap();
    }
    let ((channels, mut appends), mut outbox) = (updater.finish(), MemoryOutboxStore::default());
    append_releases(&mut release_log, &mut appends, |_| ChainIndex(1));
    outbox.extend(appends);
    let header = BlockHeader { chain: QUEUE.producer, number: 1, ..BlockHeader::default() };
    let flows = (Vec::<AssetTotals>::new(), Some((release_log, FlowSummary::default())));
    let describe_chunk = |(prefix, entries): (KeyPrefix, &[Entry])| StateChunk {
        depth: prefix.depth() as u8,
        hash: hash_subtrees([(entries, prefix.depth())])[0],
    };
    let manifest = Manifest {
        checkpoint: codec::encode_versioned(CHECKPOINT_VERSION, &(header, flows)),
        channels: channels.iter_channels().map(|(index, channel)| (index, channel.clone())).collect(),
        queue_starts: [(QUEUE, 3)].into(),
        state_chunks: split_into_shards(KeyPrefix::ROOT, &entries, 8).into_iter().map(describe_chunk).collect(),
    };
    let commitment = Commitment {
        chain: header.chain,
        block_number: header.number,
        input_hash: header.input_hash,
        block_hash: header.compute_hash(),
        state_root: StateTrie::from_entries(entries.clone()).root(),
        outbox_root: channels.outbox_root(),
        flow_hash: summarize_checkpoint(&manifest.checkpoint).unwrap().flow_hash,
    };
    Snapshot { entries, outbox, manifest: manifest.verify(NETWORK_ID, &commitment).unwrap() }
});

pub const MANIFESTS: Target = Target {
    check: |bytes| {
        let Snapshot { entries, manifest: expected, .. } = &*SNAPSHOT;
        let Ok(actual) =
            Manifest::decode(bytes).and_then(|manifest| manifest.verify(NETWORK_ID, expected.commitment()))
        else {
            return false;
        };
        assert_eq!(actual.manifest().encode(), bytes);
        assert_eq!(
            (&actual.manifest().checkpoint, &actual.manifest().channels),
            (&expected.manifest().checkpoint, &expected.manifest().channels)
        );
        for (prefix, hash) in actual.iter_chunks() {
            assert_eq!(hash_subtrees([(prefix.select_entries(entries), prefix.depth())]), [hash]);
        }
        true
    },
    list_seeds: || vec![SNAPSHOT.manifest.manifest().encode().to_vec()],
};

/// Returns the prefix, the hash and the entries of the first chunk.
fn get_first_chunk() -> (KeyPrefix, Hash, &'static [Entry]) {
    let (prefix, hash) = SNAPSHOT.manifest.iter_chunks().next().unwrap();
    (prefix, hash, prefix.select_entries(&SNAPSHOT.entries))
}

/// Returns no entries, or all but one of the first chunk's with another value.
fn create_base(has_entries: bool) -> Vec<Entry> {
    get_first_chunk().2[1..].iter().filter(|_| has_entries).map(|&(key, _)| (key, Hash::with_last_byte(1))).collect()
}

pub const STATE_CHUNKS: Target = Target {
    check: |bytes| {
        let ([selector, changes @ ..], (prefix, hash, expected)) = (bytes, get_first_chunk()) else { return false };
        verify_state_chunk(prefix, hash, &create_base(selector % 2 == 1), changes)
            .inspect(|entries| assert_eq!(entries, expected))
            .is_ok()
    },
    list_seeds: || {
        let create_seed = |has_entries: bool| {
            let mut bytes = vec![has_entries.into()];
            encode_entries(&compute_changes(&create_base(has_entries), get_first_chunk().2), &mut bytes);
            bytes
        };
        [false, true].map(create_seed).to_vec()
    },
};

pub const QUEUE_CHUNKS: Target = Target {
    check: |bytes| {
        let ([index, part @ ..], Snapshot { outbox, manifest, .. }) = (bytes, &*SNAPSHOT) else { return false };
        let Ok(chunk) = verify_queue_chunk(manifest, QUEUE, (*index).into(), part) else { return false };
        assert_eq!(encode_queue_chunk(outbox, manifest, QUEUE, chunk.entries.start, false).unwrap(), part);
        assert_eq!(chunk.entries.entries, outbox.read_entries(QUEUE, chunk.get_indexes(), usize::MAX).unwrap());
        let authentic_nodes = select_authentic_nodes(manifest.release_log(), &chunk.release_nodes);
        assert_eq!(chunk.entries.find_provable_start(&authentic_nodes), chunk.entries.start);
        true
    },
    list_seeds: || {
        let encode =
            |start: u8| encode_queue_chunk(&SNAPSHOT.outbox, &SNAPSHOT.manifest, QUEUE, start.into(), false).unwrap();
        [13, 20].map(|start| [&[start], &encode(start)[..]].concat()).to_vec()
    },
};

pub const CODE_PAGES: Target = Target {
    check: |bytes| {
        verify_codes(&CODES.map(alloy_primitives::keccak256), bytes).inspect(|codes| assert_eq!(*codes, CODES)).is_ok()
    },
    list_seeds: || vec![codec::encode(&CODES.to_vec())],
};
