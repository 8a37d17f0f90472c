//! The two files of [`ENTRIES_PER_SECTION`] consecutive log indexes.
//!
//! `<archive>-values.<first index>` holds the values in the order of their arrival, each followed by its CRC-32C
//! (4 bytes, big-endian). `<archive>-index.<first index>` holds one checksummed [`Slot`] for each log index.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_cryptography::Crc32;
use interlane_runtime::{Directory, File, decode_with_checksum, encode_with_checksum};

use crate::ENTRIES_PER_SECTION;

pub(super) const CHECKSUM_BYTES: usize = 4;
/// It divides the size of a sector, so a torn write never splits a slot.
const SLOT_BYTES: usize = 32;

/// The location of one value.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Slot {
    /// The first 8 bytes of the hash of the entry's header.
    pub key: [u8; 8],
    pub offset: u64,
    /// Includes the checksum.
    pub length: u32,
    /// A read of the value has failed, so a start that reads the slot reads it again before it counts as present.
    pub is_suspect: bool,
}

/// Distinguishes a slot from one that a misdirected write or a wrong file has put in its position.
fn get_index_tag(index: u64) -> [u8; 3] {
    std::array::from_fn(|position| index.to_le_bytes()[position])
}

fn get_slot_offset(index: u64) -> usize {
    (index % ENTRIES_PER_SECTION) as usize * SLOT_BYTES
}

impl Slot {
    fn encode(&self, index: u64) -> Vec<u8> {
        encode_with_checksum(&(self, get_index_tag(index)))
    }

    fn decode(index: u64, bytes: &[u8]) -> Option<Self> {
        let (slot, tag): (Self, [u8; 3]) = decode_with_checksum(bytes)?;
        (tag == get_index_tag(index)).then_some(slot)
    }
}

/// Returns the first log index of the section that holds `index`.
pub(super) fn get_section_start(index: u64) -> u64 {
    index - index % ENTRIES_PER_SECTION
}

/// Returns the name of the file of `kind` for the section that holds `index`.
pub(super) fn format_file_name(archive: &str, kind: &str, index: u64) -> String {
    format!("{archive}-{kind}.{:016x}", get_section_start(index))
}

/// Returns the first log index of each section that has a file of `kind`, in increasing order.
pub(super) fn list_sections(directory: &Directory, archive: &str, kind: &str) -> io::Result<Vec<u64>> {
    let parse_name = |name: String| {
        let index = u64::from_str_radix(name.rsplit_once('.')?.1, 16).ok()?;
        (name == format_file_name(archive, kind, index)).then_some(index)
    };
    Ok(directory.list_files()?.into_iter().filter_map(parse_name).collect())
}

pub(super) fn contains_section(directory: &Directory, archive: &str, start: u64) -> io::Result<bool> {
    directory.contains_entry(&format_file_name(archive, "values", start))
}

/// Returns the intact slots of the section at `start`, by log index. It replaces a file with an unreadable sector.
pub(super) fn read_slots(directory: &Directory, archive: &str, start: u64) -> io::Result<Vec<(u64, Slot)>> {
    let name = format_file_name(archive, "index", start);
    match directory.read_file(&name) {
        Ok(bytes) => {
            let bytes = bytes.unwrap_or_default();
            let chunks = (start..start + ENTRIES_PER_SECTION).zip(bytes.chunks(SLOT_BYTES));
            Ok(chunks.filter_map(|(index, bytes)| Some((index, Slot::decode(index, bytes)?))).collect())
        }
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            let section = Section::open(directory, archive, start)?;
            let indexes = start..start + ENTRIES_PER_SECTION;
            let slots: Vec<_> = indexes.filter_map(|index| Some((index, section.read_slot(index).ok()?))).collect();
            replace_slots(directory, archive, start, &slots).map(|()| slots)
        }
        Err(error) => Err(error),
    }
}

/// Replaces the index file of the section at `start`, atomically and durably.
pub(super) fn replace_slots(directory: &Directory, archive: &str, start: u64, slots: &[(u64, Slot)]) -> io::Result<()> {
    let mut bytes = Vec::new();
    for &(index, slot) in slots {
        let offset = get_slot_offset(index);
        bytes.resize(bytes.len().max(offset + SLOT_BYTES), 0);
        bytes[offset..][..SLOT_BYTES].copy_from_slice(&slot.encode(index));
    }
    directory.write_file(&format_file_name(archive, "index", start), &bytes)
}

pub(super) struct Section {
    pub start: u64,
    pub values: Arc<dyn File>,
    slots: Arc<dyn File>,
}

impl Section {
    /// Opens the section at `start`, creating a missing file empty.
    pub fn open(directory: &Directory, archive: &str, start: u64) -> io::Result<Self> {
        let open_file = |kind| directory.open_file(&format_file_name(archive, kind, start));
        Ok(Self { start, values: open_file("values")?, slots: open_file("index")? })
    }

    pub fn read_slot(&self, index: u64) -> io::Result<Slot> {
        let bytes = self.slots.read_at(get_slot_offset(index) as u64, SLOT_BYTES)?;
        Slot::decode(index, &bytes).ok_or_else(|| io::Error::other("its slot in the index file has a wrong checksum"))
    }

    pub fn write_slot(&self, index: u64, slot: Slot) -> io::Result<()> {
        self.slots.write_at(get_slot_offset(index) as u64, &slot.encode(index))
    }

    /// Returns the value at `offset`, which takes `length` bytes with its checksum.
    pub fn read_value(&self, offset: u64, length: u32) -> io::Result<Bytes> {
        let mut value = self.values.read_at(offset, length as usize)?;
        let checksum = value.split_off(value.len().saturating_sub(CHECKSUM_BYTES));
        if checksum[..] != Crc32::checksum(&value).to_be_bytes() {
            return Err(io::Error::other("it has a wrong checksum"));
        }
        Ok(value)
    }

    /// Appends `value`, and points the slot of `index` at it. The caller excludes other writers.
    pub fn append_value(&self, index: u64, key: [u8; 8], value: &[u8]) -> io::Result<()> {
        let bytes = [value, &Crc32::checksum(value).to_be_bytes()].concat();
        let (offset, length) = (self.values.get_length()?, bytes.len().try_into().map_err(io::Error::other)?);
        let slot = Slot { key, offset, length, is_suspect: false };
        let result = self.values.write_at(offset, &bytes).and_then(|()| self.write_slot(index, slot));
        // Each retry on a full disk would otherwise leave a partial value behind.
        result.inspect_err(|_| drop(self.values.set_length(offset)))
    }

    pub fn sync(&self) -> io::Result<()> {
        self.values.sync().and_then(|()| self.slots.sync())
    }
}
