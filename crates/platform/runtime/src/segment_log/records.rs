//! The records of one segment, whose checksums have the seed 0.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};

use crate::{File, RecordFormat};

type Format = RecordFormat<4>;

pub(super) const HEADER_LENGTH: usize = Format::HEADER_BYTES;
const SECTOR_LENGTH: usize = 4096;
/// Bounds the bytes that are hashed in search of the records after a corrupt one, as a multiple of the segment's length.
const MAX_SEARCH_FACTOR: usize = 64;

/// Identifies a record. Locations sort in append order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct RecordLocation {
    /// The segment's number.
    pub segment: u32,
    /// The offset of the record's header in the segment.
    pub offset: u32,
    /// The length of the payload.
    pub length: u32,
}

impl RecordLocation {
    /// Returns the offset after the record.
    pub fn get_end(&self) -> u64 {
        u64::from(self.offset) + HEADER_LENGTH as u64 + u64::from(self.length)
    }
}

pub(super) fn encode_record(payload: &[u8], output: &mut Vec<u8>) {
    Format::encode_record(payload, 0, output);
}

/// Returns the first `length` bytes of `file`, with zeros for each unreadable sector, and the offset of the first one.
pub(super) fn read_sectors(file: &dyn File, length: u64) -> io::Result<(Bytes, Option<u64>)> {
    let is_damage = |error: &io::Error| error.kind() == io::ErrorKind::InvalidData;
    match file.read_at(0, length as usize) {
        Err(error) if is_damage(&error) => {}
        result => return Ok((result?, None)),
    }
    let (mut contents, mut unreadable_offset) = (vec![0; length as usize], None);
    for (offset, sector) in (0..).step_by(SECTOR_LENGTH).zip(contents.chunks_mut(SECTOR_LENGTH)) {
        match file.read_at(offset, sector.len()) {
            Err(error) if is_damage(&error) => unreadable_offset = unreadable_offset.or(Some(offset)),
            result => sector.copy_from_slice(&result?),
        }
    }
    Ok((contents.into(), unreadable_offset))
}

/// Removes one intact record from the front of `bytes` and returns its payload.
pub(super) fn split_record(bytes: &mut Bytes) -> Option<Bytes> {
    Format::split_record(bytes, 0).map(|(payload, _)| payload)
}

/// Returns the records of `segment`, whose contents are `bytes`, and the offset of the first corrupt one.
pub(super) fn parse_records(segment: u32, bytes: Bytes) -> (Vec<(RecordLocation, Bytes)>, Option<u32>) {
    let (total_length, mut remainder) = (bytes.len(), bytes);
    let (mut records, mut corrupt_offset, mut search_budget) = (Vec::new(), None, MAX_SEARCH_FACTOR * total_length);
    while !remainder.is_empty() && search_budget > 0 {
        let offset = (total_length - remainder.len()) as u32;
        if let Some(payload) = split_record(&mut remainder) {
            records.push((RecordLocation { segment, offset, length: payload.len() as u32 }, payload));
            continue;
        }
        corrupt_offset.get_or_insert(offset);
        let claimed_length = remainder.first_chunk().map_or(0, |&length| u32::from_le_bytes(length) as usize);
        if claimed_length < remainder.len() {
            search_budget = search_budget.saturating_sub(claimed_length);
        }
        remainder.advance(1);
    }
    (records, corrupt_offset)
}
