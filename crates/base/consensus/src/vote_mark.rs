//! The newest votes that this key has sent, kept beside the key so that they outlive the data directory.
//!
//! The mark only detects a journal that is older than those votes. The journal itself is what prevents a second vote.

use std::io;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use alloy_primitives::hex;
use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{NetworkId, NodeId, codec};
use interlane_runtime::{Directory, File, Runtime, decode_with_checksum, encode_with_checksum};
use parking_lot::Mutex;

/// The file holds two copies of the version, the epoch, the votes and a checksum.
const FORMAT_VERSION: u8 = 3;
/// The same without the epoch, which is 0, and padded to the same size. It stays in use until the first handover.
const FIRST_EPOCH_FORMAT_VERSION: u8 = 2;
/// The file holds the version and the votes.
const UNCHECKED_FORMAT_VERSION: u8 = 1;
/// Nullify votes are sent repeatedly, so the vote sent last need not be the one journaled last.
const RECORDED_VOTE_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum VoteKind {
    /// Stands for any votes up to a view whose journal was lost.
    #[default]
    Unknown,
    Notarize,
    Nullify,
    Finalize,
}

/// Identifies a vote. The default is in view 0, the start of an epoch, which every journal covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct VoteId {
    pub view: u64,
    pub kind: VoteKind,
}

/// Newest first.
type RecordedVotes = [VoteId; RECORDED_VOTE_COUNT];

/// The votes of the newest epoch in which the key has voted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Mark {
    epoch: u64,
    votes: RecordedVotes,
}

/// The encoding has a fixed size below one sector, so overwriting it is atomic, and its sync waits for no other file.
fn encode_mark(mark: &Mark) -> Vec<u8> {
    let mut bytes = encode_with_checksum(&(FORMAT_VERSION, mark)).repeat(2);
    if mark.epoch == 0 {
        let length = bytes.len();
        bytes = encode_with_checksum(&(FIRST_EPOCH_FORMAT_VERSION, mark.votes)).repeat(2);
        bytes.resize(length, 0);
    }
    bytes
}

fn decode_mark(bytes: &[u8]) -> Option<Mark> {
    fn find_intact_copy<T: BorshSerialize + BorshDeserialize + Default>(bytes: &[u8], version: u8) -> Option<T> {
        let copy_length = encode_with_checksum(&(version, T::default())).len();
        let mut copies = bytes.chunks(copy_length).filter_map(decode_with_checksum::<(u8, T)>);
        copies.find(|(actual, _)| *actual == version).map(|(_, value)| value)
    }
    find_intact_copy(bytes, FORMAT_VERSION).or_else(|| {
        let votes = find_intact_copy(bytes, FIRST_EPOCH_FORMAT_VERSION);
        let votes = votes.or_else(|| codec::decode_versioned(UNCHECKED_FORMAT_VERSION, bytes).ok())?;
        Some(Mark { epoch: 0, votes })
    })
}

/// What the mark says about one epoch.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum MarkedVotes {
    /// The key may have sent any vote.
    Missing,
    /// The newest votes in the epoch. The default ones stand for none.
    Known(RecordedVotes),
    /// The key has voted in a later epoch, so this one has ended.
    Superseded,
}

/// Returns when the file `name` was created, if its file system records that. No tool can copy this time to a new file.
fn read_creation_time_ns(directory: &Directory, name: &str) -> Option<u128> {
    let created_at = directory.path().join(name).metadata().and_then(|metadata| metadata.created()).ok()?;
    Some(created_at.duration_since(UNIX_EPOCH).ok()?.as_nanos())
}

/// Returns the name of the manifest that holds the creation time of the mark `name`.
fn format_origin_name(name: &str) -> String {
    format!("origin-of-{name}.v1")
}

pub(crate) struct VoteMark {
    directory: Directory,
    name: String,
    is_copy: bool,
    file: Arc<dyn File>,
    /// Held during a write and its sync, and taken before `mark`.
    write_lock: Mutex<()>,
    mark: Mutex<Option<Mark>>,
}

impl VoteMark {
    /// Opens the mark of `node` in the network `network_id`.
    pub fn open(runtime: &Runtime, network_id: NetworkId, node: NodeId) -> io::Result<Self> {
        let name = format!("vote-mark-{}-{}", hex::encode(&network_id.0[..8]), hex::encode(&node.0[..8]));
        let directory = runtime.open_key_directory()?;
        // A damaged mark counts as missing, which only delays voting.
        let bytes = directory.read_replaceable_file(&name)?;
        let votes = bytes.as_deref().and_then(decode_mark);
        if votes.is_none() && bytes.as_ref().is_some_and(|bytes| !bytes.is_empty()) {
            tracing::warn!(path = %directory.path().join(&name).display(), "ignoring a corrupt vote mark");
        }
        let origin: Option<Option<u128>> = directory.read_manifest(&format_origin_name(&name))?;
        let is_copy = origin.flatten().is_some_and(|time_ns| Some(time_ns) != read_creation_time_ns(&directory, &name));
        if is_copy && votes.is_some() {
            tracing::warn!("the vote mark is a copy, so voting needs the answers of a quorum of other validators");
        }
        // Overwriting the mark is atomic only if that keeps its length.
        let encoded = votes.as_ref().map(encode_mark).unwrap_or_default();
        if !bytes.as_ref().is_some_and(|bytes| encoded.starts_with(bytes)) {
            directory.write_file(&name, &encoded)?;
        }
        let file = directory.open_file(&name)?;
        // Padding in place keeps the creation time.
        if file.get_length()? < encoded.len() as u64 {
            file.write_at(0, &encoded).and_then(|()| file.sync())?;
        }
        let mark = Self { directory, name, is_copy, file, write_lock: Mutex::default(), mark: Mutex::new(votes) };
        if !is_copy && origin != Some(read_creation_time_ns(&mark.directory, &mark.name)) {
            mark.write_origin()?;
        }
        Ok(mark)
    }

    fn write_origin(&self) -> io::Result<()> {
        let time_ns = read_creation_time_ns(&self.directory, &self.name);
        self.directory.write_manifest(&format_origin_name(&self.name), &time_ns)
    }

    /// Returns whether the mark is known to have been copied, as from a backup. An image of a whole disk is not.
    pub fn is_copy(&self) -> bool {
        self.is_copy
    }

    /// Records that later starts may take the mark for the original.
    pub fn accept_copy(&self) -> io::Result<()> {
        if self.is_copy { self.write_origin() } else { Ok(()) }
    }

    pub fn get_votes(&self, epoch: u64) -> MarkedVotes {
        match *self.mark.lock() {
            Some(mark) if mark.epoch > epoch => MarkedVotes::Superseded,
            Some(mark) if mark.epoch == epoch => MarkedVotes::Known(mark.votes),
            // The key had lost its votes and has not rejoined, so it may have lost some in later epochs too.
            Some(Mark { votes: [VoteId { view: 1.., kind: VoteKind::Unknown }, ..], .. }) | None => {
                MarkedVotes::Missing
            }
            Some(_) => MarkedVotes::Known(RecordedVotes::default()),
        }
    }

    /// Durably records `votes`, each with its epoch, and returns the newest epoch in which the key has voted. A vote of an
    /// earlier epoch must not be sent. It blocks on the disk.
    pub fn record_votes(&self, votes: &[(u64, VoteId)]) -> io::Result<u64> {
        let _write_guard = self.write_lock.lock();
        let recorded = *self.mark.lock();
        let updated = votes.iter().fold(recorded, |mark, &(epoch, vote)| Some(add_vote(mark, epoch, vote)));
        if let Some(mark) = updated.filter(|_| updated != recorded) {
            // A mark that a power loss has rewound would accept the journal of a recent backup.
            self.file.write_at(0, &encode_mark(&mark)).and_then(|()| self.file.sync())?;
            *self.mark.lock() = updated;
        }
        Ok(updated.map_or(0, |mark| mark.epoch))
    }
}

fn add_vote(mark: Option<Mark>, epoch: u64, vote: VoteId) -> Mark {
    let mut mark = match mark {
        Some(mark) if mark.epoch > epoch || (mark.epoch == epoch && mark.votes.contains(&vote)) => return mark,
        Some(mark) if mark.epoch == epoch => mark,
        _ => Mark { epoch, ..Mark::default() },
    };
    mark.votes.rotate_right(1);
    mark.votes[0] = vote;
    mark
}

#[cfg(test)]
mod tests {
    use super::*;

    const VOTES: RecordedVotes = [VoteId { view: 77, kind: VoteKind::Finalize }; RECORDED_VOTE_COUNT];

    const MARKS: [Mark; 2] = [Mark { epoch: 0, votes: VOTES }, Mark { epoch: 5, votes: VOTES }];

    #[test]
    fn a_flipped_bit_does_not_change_the_votes() {
        for mark in MARKS {
            for bit_index in 0..8 * encode_mark(&mark).len() {
                let mut bytes = encode_mark(&mark);
                bytes[bit_index / 8] ^= 1 << (bit_index % 8);
                assert_eq!(decode_mark(&bytes), Some(mark), "bit {bit_index}");
            }
        }
    }

    #[test]
    fn a_truncated_or_zeroed_mark_is_intact_or_missing() {
        for (mark, copy_length) in MARKS.into_iter().zip([81, 89]) {
            let bytes = encode_mark(&mark);
            for length in 0..bytes.len() {
                assert_eq!(decode_mark(&bytes[..length]), (length >= copy_length).then_some(mark), "length {length}");
            }
            assert_eq!(decode_mark(&vec![0; bytes.len()]), None);
        }
    }

    #[test]
    fn a_mark_speaks_for_later_epochs_unless_its_key_is_rejoining() {
        interlane_runtime::simulation::Simulation::run(1, async |simulation| {
            let open_mark =
                || VoteMark::open(&simulation.start_process("node"), Default::default(), Default::default());
            assert_eq!(open_mark().unwrap().get_votes(1), MarkedVotes::Missing);
            open_mark().unwrap().record_votes(&[(0, VoteId { view: 9, kind: VoteKind::Unknown })]).unwrap();
            assert_eq!(open_mark().unwrap().get_votes(1), MarkedVotes::Missing);
            assert_eq!(open_mark().unwrap().record_votes(&[(1, VOTES[0])]).unwrap(), 1);
            let mark = open_mark().unwrap();
            assert_eq!(mark.get_votes(2), MarkedVotes::Known(RecordedVotes::default()));
            assert_eq!(mark.get_votes(0), MarkedVotes::Superseded);
            assert_eq!(mark.record_votes(&[(0, VOTES[0])]).unwrap(), 1);
        });
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_mark_from_a_backup_is_a_copy_until_it_is_accepted() -> io::Result<()> {
        let open_mark = |path: &std::path::Path| {
            let config =
                interlane_runtime::RuntimeConfig { data_directory: path.join("data"), key_directory: path.join("key") };
            VoteMark::open(&Runtime::new(config).unwrap(), NetworkId::default(), NodeId::default()).unwrap()
        };
        let (original, backup) = (tempfile::tempdir()?, tempfile::tempdir()?);
        open_mark(original.path()).record_votes(&[(0, VOTES[0])])?;
        assert!(!open_mark(original.path()).is_copy());
        // File times have the resolution of the kernel's tick.
        std::thread::sleep(std::time::Duration::from_millis(20));
        std::fs::create_dir(backup.path().join("key"))?;
        for entry in std::fs::read_dir(original.path().join("key"))?.flatten() {
            std::fs::copy(entry.path(), backup.path().join("key").join(entry.file_name()))?;
        }
        for _ in 0..2 {
            assert_eq!(open_mark(backup.path()).is_copy(), backup.path().metadata()?.created().is_ok());
        }
        open_mark(backup.path()).accept_copy()?;
        assert!(!open_mark(backup.path()).is_copy());
        Ok(())
    }

    #[test]
    fn reads_a_mark_without_a_checksum() {
        assert_eq!(decode_mark(&codec::encode_versioned(1, &VOTES)), Some(MARKS[0]));
    }
}
