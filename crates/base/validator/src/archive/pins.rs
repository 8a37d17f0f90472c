//! Copies of the inputs and headers that stay when their blocks are pruned. Every method blocks on the disk.

use std::io;
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering;

use interlane_primitives::{BlockInput, ChainIndex, Header, Height};
use interlane_runtime::{Keyspace, WriteBatch};

use super::{Archive, create_key, decode_value, encode_value};

/// Chain index and block number to [`BlockInput`].
const INPUT_PREFIX: u8 = b'i';
/// Height to [`Header`].
const HEADER_PREFIX: u8 = b'h';
const PINNED_HEIGHT_KEY: &[u8] = b"p";
/// Rows in one commit, for which the archiver's commits wait.
const COMMIT_ROW_COUNT: usize = 512;

fn create_input_key(chain: ChainIndex, number: u64) -> Vec<u8> {
    [&[INPUT_PREFIX][..], &chain.0.to_be_bytes(), &number.to_be_bytes()].concat()
}

pub(super) fn read_pinned_height(keyspace: &Keyspace) -> io::Result<Height> {
    keyspace.get(PINNED_HEIGHT_KEY)?.map_or(Ok(0), |bytes| decode_value(&bytes))
}

impl Archive {
    /// Returns the newest floor whose pinned inputs and headers are stored.
    pub fn get_pinned_height(&self) -> Height {
        self.pinned_height.load(Ordering::SeqCst)
    }

    /// Makes the earlier writes durable, and records that they complete the pins of the floor at `height`.
    pub fn write_pinned_height(&self, height: Height) -> io::Result<()> {
        self.write_rows([(PINNED_HEIGHT_KEY.to_vec(), encode_value(&height))])?;
        self.store.sync()?;
        self.pinned_height.store(height, Ordering::SeqCst);
        Ok(())
    }

    pub fn read_pinned_input(&self, chain: ChainIndex, number: u64) -> io::Result<Option<BlockInput>> {
        self.keyspace.get(create_input_key(chain, number))?.map(|bytes| decode_value(&bytes)).transpose()
    }

    pub fn read_pinned_header(&self, height: Height) -> io::Result<Option<Header>> {
        self.keyspace.get(create_key(HEADER_PREFIX, height))?.map(|bytes| decode_value(&bytes)).transpose()
    }

    /// Stores those of `inputs` that are not pinned yet.
    pub fn pin_inputs(&self, chain: ChainIndex, inputs: &[BlockInput]) -> io::Result<()> {
        self.write_missing_rows(inputs.iter().map(|input| (create_input_key(chain, input.number), encode_value(input))))
    }

    /// Stores those of `headers` that are not pinned yet.
    pub fn pin_headers(&self, headers: &[Header]) -> io::Result<()> {
        self.write_missing_rows(
            headers.iter().map(|header| (create_key(HEADER_PREFIX, header.height), encode_value(header))),
        )
    }

    /// Deletes the pinned inputs of `chain` up to block `last_number`.
    pub fn unpin_inputs(&self, chain: ChainIndex, last_number: u64) -> io::Result<()> {
        self.store.remove_range(&self.keyspace, create_input_key(chain, 0)..=create_input_key(chain, last_number))
    }

    pub fn unpin_headers(&self, heights: RangeInclusive<Height>) -> io::Result<()> {
        let keys = create_key(HEADER_PREFIX, *heights.start())..=create_key(HEADER_PREFIX, *heights.end());
        self.store.remove_range(&self.keyspace, keys)
    }

    fn write_missing_rows(&self, rows: impl Iterator<Item = (Vec<u8>, Vec<u8>)>) -> io::Result<()> {
        let mut missing = Vec::new();
        for (key, value) in rows {
            if self.keyspace.get(&key)?.is_none() {
                missing.push((key, value));
            }
        }
        missing.chunks(COMMIT_ROW_COUNT).try_for_each(|rows| self.write_rows(rows.iter().cloned()))
    }

    fn write_rows(&self, rows: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>) -> io::Result<()> {
        let mut batch = WriteBatch::new();
        rows.into_iter().for_each(|(key, value)| batch.insert(&self.keyspace, key, value));
        self.store.commit(batch)
    }
}
