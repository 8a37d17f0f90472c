//! An immutable file with all entries of one key prefix.
//!
//! It is a [`Header`], and then each bucket's entries and their checksum. Its bytes depend only on the prefix and the
//! entries, and the entries alone give its hash in the trie. The manifest has the header's checksum, which seeds those of
//! the buckets, so a block of another file or of another offset is detected too.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use interlane_merkle::{KeyPrefix, hash_subtrees};
use interlane_primitives::{Hash, codec};
use interlane_runtime::FileAdvice;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::encoding::{Entry, MAX_ENTRY_BYTES, encode_entries};
use crate::files::{FileId, Files, format_shard_name};
use crate::partition::{BucketIndex, split_into_buckets};

const SHARD_VERSION: u8 = 1;
const CHECKSUM_BYTES: usize = size_of::<u64>();

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    first_key: Hash,
    depth: u8,
    buckets: Vec<BucketHeader>,
}

/// What a start needs of a bucket to build the branches above it.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct BucketHeader {
    pub depth: u8,
    /// With the checksum.
    length: u32,
    pub is_leaf: bool,
    pub hash: Hash,
}

/// How the manifest names a shard file.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct ShardReference {
    pub id: FileId,
    header_length: u32,
    header_checksum: u64,
}

/// The index of a shard file. Dropping it makes the file unused.
pub struct ShardFile {
    pub reference: ShardReference,
    pub prefix: KeyPrefix,
    pub index: BucketIndex,
    /// The start of each bucket, and the end of the last.
    offsets: Vec<u32>,
    files: Arc<Files>,
}

impl ShardFile {
    /// Durably writes the sorted `entries`, which are all those with `prefix`.
    pub fn create(
        files: &Arc<Files>,
        id: FileId,
        prefix: KeyPrefix,
        entries: &[Entry],
    ) -> io::Result<(Self, Vec<BucketHeader>)> {
        let buckets = split_into_buckets(entries, prefix.depth(), files.config.max_bucket_entries);
        let headers = vec![BucketHeader::default(); buckets.len()];
        let mut header = Header { first_key: *prefix.first_key(), depth: prefix.depth() as u8, buckets: headers };
        let mut bytes = codec::encode_versioned(SHARD_VERSION, &header);
        bytes.reserve(entries.len() * MAX_ENTRY_BYTES + buckets.len() * CHECKSUM_BYTES);
        let hashes = hash_subtrees(buckets.iter().copied());
        for ((bucket_header, &(entries, depth)), hash) in header.buckets.iter_mut().zip(&buckets).zip(hashes) {
            let start = bytes.len();
            encode_entries(entries, &mut bytes);
            bytes.extend([0; CHECKSUM_BYTES]);
            let length = (bytes.len() - start) as u32;
            *bucket_header = BucketHeader { depth: depth as u8, length, is_leaf: entries.len() == 1, hash };
        }
        let header_bytes = codec::encode_versioned(SHARD_VERSION, &header);
        bytes[..header_bytes.len()].copy_from_slice(&header_bytes);
        let reference =
            ShardReference { id, header_length: header_bytes.len() as u32, header_checksum: xxh3_64(&header_bytes) };
        let shard = Self::new(files, reference, &header);
        for index in 0..shard.count_buckets() {
            let (content, checksum) = bytes[shard.get_range(index)].split_last_chunk_mut().expect("it has a checksum");
            *checksum = shard.compute_checksum(index, content);
        }
        files.write_durably(&*files.open_shard(id)?, 0, &bytes)?;
        Ok((shard, header.buckets))
    }

    /// Reads only the header of a file that exists.
    pub fn open(files: &Arc<Files>, reference: ShardReference) -> io::Result<(Self, Vec<BucketHeader>)> {
        let name = format_shard_name(reference.id);
        let file = files.open_shard(reference.id)?;
        let bytes = files.read_range(&*file, || name.clone(), 0..reference.header_length.into())?;
        if xxh3_64(&bytes) != reference.header_checksum {
            return Err(files.directory.report_damage(&name, "its header has a wrong checksum"));
        }
        let header: Header = codec::decode_versioned(SHARD_VERSION, &bytes).map_err(io::Error::other)?;
        Ok((Self::new(files, reference, &header), header.buckets))
    }

    fn new(files: &Arc<Files>, reference: ShardReference, header: &Header) -> Self {
        let prefix = KeyPrefix::new(&header.first_key, header.depth.into());
        let index = BucketIndex::new(prefix, header.buckets.iter().map(|bucket| bucket.depth.into()));
        let mut offsets = Vec::with_capacity(header.buckets.len() + 1);
        offsets.push(reference.header_length);
        header.buckets.iter().for_each(|bucket| offsets.push(offsets[offsets.len() - 1] + bucket.length));
        Self { reference, prefix, index, offsets, files: files.clone() }
    }

    pub fn count_buckets(&self) -> u32 {
        self.offsets.len() as u32 - 1
    }

    pub fn get_length(&self) -> u64 {
        self.offsets[self.offsets.len() - 1].into()
    }

    pub fn count_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.index.count_memory_bytes() + size_of_val(&self.offsets[..])
    }

    /// Returns the encoded entries of a bucket, if that needs no read.
    pub fn get_cached_bucket(&self, index: u32) -> Option<Bytes> {
        if self.get_range(index).len() == CHECKSUM_BYTES {
            return Some(Bytes::new());
        }
        self.files.bucket_cache.get((self.reference.id, index))
    }

    /// Returns the encoded entries of a bucket, and caches them.
    pub fn read_bucket(&self, index: u32) -> io::Result<Bytes> {
        if let Some(bucket) = self.get_cached_bucket(index) {
            return Ok(bucket);
        }
        self.files.read_count.fetch_add(1, Relaxed);
        let mut bucket = self.read_range(self.get_file_range(index))?;
        bucket.truncate(self.verify_bucket(index, &bucket)?.len());
        self.files.bucket_cache.insert((self.reference.id, index), bucket.clone());
        Ok(bucket)
    }

    /// Asks the operating system for a bucket, without waiting.
    pub fn start_read(&self, index: u32) {
        if let Ok(file) = self.files.open_shard(self.reference.id) {
            file.advise(self.get_file_range(index), FileAdvice::WillNeed);
        }
    }

    /// Reads and verifies the whole file, past the cache. Calls `visit` with each bucket's index and encoded entries.
    pub fn visit_buckets(&self, mut visit: impl FnMut(u32, &[u8])) -> io::Result<()> {
        let bytes = self.read_range(0..self.get_length())?;
        if xxh3_64(&bytes[..self.reference.header_length as usize]) != self.reference.header_checksum {
            return Err(self.report_damage("its header has a wrong checksum".into()));
        }
        for index in 0..self.count_buckets() {
            visit(index, self.verify_bucket(index, &bytes[self.get_range(index)])?);
        }
        Ok(())
    }

    fn read_range(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.files.read_range(
            &*self.files.open_shard(self.reference.id)?,
            || format_shard_name(self.reference.id),
            range,
        )
    }

    fn verify_bucket<'a>(&self, index: u32, bytes: &'a [u8]) -> io::Result<&'a [u8]> {
        match bytes.split_last_chunk() {
            Some((content, checksum)) if *checksum == self.compute_checksum(index, content) => Ok(content),
            _ => Err(self.report_damage(format!("bucket {index} has a wrong checksum"))),
        }
    }

    fn report_damage(&self, cause: String) -> io::Error {
        self.files.directory.report_damage(&format_shard_name(self.reference.id), cause)
    }

    fn compute_checksum(&self, index: u32, content: &[u8]) -> [u8; CHECKSUM_BYTES] {
        xxh3_64_with_seed(content, self.reference.header_checksum ^ u64::from(index)).to_le_bytes()
    }

    fn get_range(&self, index: u32) -> Range<usize> {
        self.offsets[index as usize] as usize..self.offsets[index as usize + 1] as usize
    }

    fn get_file_range(&self, index: u32) -> Range<u64> {
        let range = self.get_range(index);
        range.start as u64..range.end as u64
    }
}

impl Drop for ShardFile {
    fn drop(&mut self) {
        self.files.release_shard(self.reference.id);
    }
}
