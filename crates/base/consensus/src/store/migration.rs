//! Converts the key files of the consensus library's archive, which earlier releases used, into index files.
//!
//! The files of values stay as they are. A key file is a sequence of pages, each ending in two pairs of a length and a
//! CRC-32C, of which the longer valid one counts. The pages hold records of a log index, a hash, an offset and a
//! length. All integers are big-endian.

use std::io;

use bytes::Buf;
use commonware_cryptography::Crc32;
use interlane_runtime::{Directory, File};

use super::section::{Slot, format_file_name, get_section_start, list_sections, read_slots, replace_slots};

const PHYSICAL_PAGE_BYTES: usize = 1024;
const PAGE_BYTES: usize = PHYSICAL_PAGE_BYTES - 12;
const RECORD_BYTES: usize = 52;
/// Release 0.4.0 would delete values that have no key file. It refuses to open an archive with this file name.
const DOWNGRADE_GUARD_FILE: &str = "archive-certificates-keys.00";

/// Converts every key file of `archive`. After a crash the call may be repeated.
pub(super) fn convert_key_files(directory: &Directory, archive: &str) -> io::Result<()> {
    if !directory.contains_entry(DOWNGRADE_GUARD_FILE)? {
        directory.write_file(DOWNGRADE_GUARD_FILE, &[])?;
    }
    for start in list_sections(directory, archive, "keys")? {
        let name = format_file_name(archive, "keys", start);
        let mut slots = read_key_file(&*directory.open_file(&name)?)?;
        slots.retain(|&(index, _)| get_section_start(index) == start);
        slots.extend(read_slots(directory, archive, start)?);
        replace_slots(directory, archive, start, &slots)?;
        directory.remove_file(&name)?;
    }
    let (names, prefix) = (directory.list_files()?, format!("{archive}-metadata."));
    names.iter().filter(|name| name.starts_with(&prefix)).try_for_each(|name| directory.remove_file(name))
}

/// Returns the records that lie entirely in intact pages.
fn read_key_file(file: &dyn File) -> io::Result<Vec<(u64, Slot)>> {
    let mut contents: Vec<Option<u8>> = Vec::new();
    for offset in (0..file.get_length()?).step_by(PHYSICAL_PAGE_BYTES) {
        let end = contents.len() + PAGE_BYTES;
        match file.read_at(offset, PHYSICAL_PAGE_BYTES) {
            Ok(page) => contents.extend(get_valid_prefix(&page).iter().copied().map(Some)),
            Err(error) if matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof) => {}
            Err(error) => return Err(error),
        }
        contents.resize(end, None);
    }
    let decode_record = |bytes: &[Option<u8>]| {
        let bytes: Vec<u8> = bytes.iter().copied().collect::<Option<_>>()?;
        let (index, rest) = bytes.split_first_chunk()?;
        let (hash, mut location) = rest.split_at(32);
        let (key, offset, length) = (*hash.first_chunk()?, location.get_u64(), location.get_u32());
        Some((u64::from_be_bytes(*index), Slot { key, offset, length, is_suspect: false }))
    };
    Ok(contents.chunks_exact(RECORD_BYTES).filter_map(decode_record).collect())
}

fn get_valid_prefix(page: &[u8]) -> &[u8] {
    let (data, checksums) = page.split_at(PAGE_BYTES);
    let check_prefix = |mut pair: &[u8]| {
        let (length, checksum) = (pair.get_u16(), pair.get_u32());
        data.get(..length.into()).filter(|prefix| Crc32::checksum(prefix) == checksum)
    };
    checksums.chunks(6).filter_map(check_prefix).max_by_key(|prefix| prefix.len()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use commonware_cryptography::Digestible;
    use commonware_cryptography::sha256::Digest;
    use commonware_runtime::buffer::paged::{CacheRef, page_size};
    use commonware_storage::archive::{Archive as _, prunable};
    use commonware_storage::translator::EightCap;
    use commonware_utils::{NZU64, NZUsize};
    use interlane_primitives::{Block, Body, Hashable, Header};
    use interlane_runtime::simulation::Simulation;

    use super::*;
    use crate::adapter::{BlobStore, Context, VoteQueue};
    use crate::entry::Entry;
    use crate::store::{Archive, ArchivedValue};
    use crate::vote_mark::VoteMark;

    #[test]
    fn archive_of_the_library_opens_whole_even_with_a_damaged_page_of_keys() {
        Simulation::run(1, |simulation| async move {
            let runtime = simulation.start_process("replica");
            let blobs = BlobStore::open(&runtime).unwrap();
            let vote_mark = VoteMark::open(&runtime, Default::default(), Default::default()).unwrap();
            let context =
                Context::new(runtime.clone(), blobs.clone(), VoteQueue::start(&runtime, blobs, vote_mark.into()));
            let config = prunable::Config {
                translator: EightCap,
                metadata_partition: "journal-metadata".into(),
                key_partition: "journal-keys".into(),
                key_page_cache: CacheRef::new(page_size(1024), NZUsize!(1024)),
                value_partition: "journal-values".into(),
                compression: None,
                codec_config: (),
                items_per_section: NZU64!(1024),
                key_write_buffer: NZUsize!(16384),
                value_write_buffer: NZUsize!(16384),
                replay_buffer: NZUsize!(16384),
            };
            let mut old = prunable::Archive::<_, _, Digest, Entry>::init(context.clone(), config).await.unwrap();
            let mut digests = Vec::new();
            for log_index in (0..1100).rev() {
                let header = Header { log_index, body_hash: Body::default().compute_hash(), ..Header::default() };
                let entry = Entry::from_block(Arc::new(Block { header, body: Body::default() }));
                old = old.put(log_index, entry.digest(), entry.inner()).await.unwrap().sync().await.unwrap();
                digests.push((log_index, entry.digest()));
            }
            let directory = context.blobs().directory();
            for (kind, start) in [("keys", 0_u64), ("values", 0), ("keys", 1024), ("values", 1024)] {
                let file = context.blobs().open_journal_file(0, kind, &start.to_be_bytes()).unwrap();
                let mut bytes = file.read_at(0, file.get_length().unwrap() as usize).unwrap().to_vec();
                bytes[1030] ^= u8::from((kind, start) == ("keys", 0));
                directory.write_file(&format_file_name(Entry::ARCHIVE_NAME, kind, start), &bytes).unwrap();
            }

            let archive = Archive::<Entry>::open(directory, (), true).unwrap();
            assert_eq!(Vec::from_iter(archive.iter_gaps(0..=1099)), [985..=1004]);
            archive.restore_slots(985).unwrap();
            let archive = Archive::<Entry>::open(directory, (), true).unwrap();
            for (log_index, digest) in digests {
                assert_eq!(archive.find_value(&digest).unwrap().unwrap().block.header.log_index, log_index);
            }
        });
    }
}
