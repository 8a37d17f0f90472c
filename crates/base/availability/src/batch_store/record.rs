//! The record of one batch: a version, a header, and the batch's bytes after their length.
//!
//! Version 2 compresses those bytes with zstd. Earlier releases wrote version 1, which does not. A digest is always that
//! of the uncompressed bytes.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::limits::MAX_BATCH_BYTES;
use interlane_primitives::{Batch, ChainId, Hash, Hashable, Height, codec};

const UNCOMPRESSED_VERSION: u8 = 1;
const RECORD_VERSION: u8 = 2;
/// An upload waits for it. Level 3 saves 2% more, and takes 60% longer (`journal/decisions/batch-compression.md`).
const COMPRESSION_LEVEL: i32 = 1;

pub(crate) struct BatchRecord {
    pub chain: ChainId,
    pub digest: Hash,
    /// The highest base height at which this copy can have been ordered.
    pub last_height: Height,
    pub batch: Batch,
}

/// A [`BatchRecord`] without its batch.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct RecordHeader {
    pub chain: ChainId,
    pub digest: Hash,
    pub last_height: Height,
}

fn describe_invalid(cause: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}

/// Returns the version, the header, and the stored bytes of the batch.
fn split_payload(mut payload: &[u8]) -> io::Result<(u8, RecordHeader, &[u8])> {
    let (version, header, length) = <(u8, RecordHeader, u32)>::deserialize(&mut payload).map_err(describe_invalid)?;
    if !matches!(version, UNCOMPRESSED_VERSION | RECORD_VERSION) || length as usize != payload.len() {
        return Err(describe_invalid(format!("a batch record has version {version}, and states {length} bytes")));
    }
    Ok((version, header, payload))
}

impl RecordHeader {
    pub fn decode(payload: &[u8]) -> io::Result<Self> {
        Ok(split_payload(payload)?.1)
    }
}

impl BatchRecord {
    pub(super) fn to_header(&self) -> RecordHeader {
        RecordHeader { chain: self.chain, digest: self.digest, last_height: self.last_height }
    }

    /// Every error has the kind `InvalidData`.
    pub(super) fn decode(payload: &[u8]) -> io::Result<Self> {
        let (version, RecordHeader { chain, digest, last_height }, stored) = split_payload(payload)?;
        let bytes = match (version, zstd::zstd_safe::get_frame_content_size(stored)) {
            (UNCOMPRESSED_VERSION, _) => stored.to_vec(),
            (_, Ok(Some(length))) if length <= MAX_BATCH_BYTES as u64 => {
                zstd::bulk::decompress(stored, length as usize).map_err(describe_invalid)?
            }
            _ => return Err(describe_invalid(format!("batch {digest} has no length of at most {MAX_BATCH_BYTES}"))),
        };
        Ok(Self { chain, digest, last_height, batch: Batch(bytes.into()) })
    }
}

pub(super) fn encode_records(records: &[BatchRecord]) -> io::Result<Vec<Vec<u8>>> {
    let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?;
    let encode_record = |record: &BatchRecord| {
        Ok(codec::encode_versioned(RECORD_VERSION, &(record.to_header(), compressor.compress(&record.batch.0)?)))
    };
    records.iter().map(encode_record).collect()
}

/// In a segment that `has_corrupt_records`, `payload` can be part of a batch instead of a record. The result is then `None`.
pub(super) fn decode_header(payload: &[u8], has_corrupt_records: bool) -> io::Result<Option<RecordHeader>> {
    if !has_corrupt_records {
        return RecordHeader::decode(payload).map(Some);
    }
    let record = BatchRecord::decode(payload).ok().filter(|record| record.batch.compute_hash() == record.digest);
    Ok(record.map(|record| record.to_header()))
}
