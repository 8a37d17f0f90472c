//! The record on disk, so that memory does not grow with the length of a run.

use std::fs::File;
use std::marker::PhantomData;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::codec;
use parking_lot::Mutex;

use super::RecordChunk;

/// The clients' record.
pub type RecordFile = ChunkFile<RecordChunk>;

/// A list of chunks in an unnamed file under `TMPDIR`. Clones share it.
#[derive(Default)]
pub struct ChunkFile<T>(Arc<Mutex<Contents>>, PhantomData<fn() -> T>);

impl<T> Clone for ChunkFile<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), PhantomData)
    }
}

#[derive(Default)]
struct Contents {
    /// Created for the first chunk.
    file: Option<File>,
    /// The offset and the length of each chunk.
    extents: Vec<(u64, usize)>,
}

impl<T: BorshSerialize + BorshDeserialize> ChunkFile<T> {
    /// Adds `chunk` after the others.
    pub fn append_chunk(&self, chunk: &T) -> Result<()> {
        let bytes = lz4_flex::compress_prepend_size(&codec::encode(chunk));
        let describe_failure = || format!("cannot write the clients' record in {}", std::env::temp_dir().display());
        let Contents { file, extents } = &mut *self.0.lock();
        let file = match file {
            Some(file) => file,
            None => file.insert(tempfile::tempfile().with_context(describe_failure)?),
        };
        let offset = extents.last().map_or(0, |&(offset, length)| offset + length as u64);
        file.write_all_at(&bytes, offset).with_context(describe_failure)?;
        extents.push((offset, bytes.len()));
        Ok(())
    }

    /// Returns the chunk at `index`.
    pub fn read_chunk(&self, index: usize) -> Result<T> {
        let contents = self.0.lock();
        let (file, &(offset, length)) = contents
            .file
            .as_ref()
            .zip(contents.extents.get(index))
            .with_context(|| format!("the record has no chunk {index}"))?;
        let mut bytes = vec![0; length];
        file.read_exact_at(&mut bytes, offset).context("cannot read the clients' record")?;
        drop(contents);
        Ok(codec::decode(&lz4_flex::decompress_size_prepended(&bytes)?)?)
    }

    /// Returns every chunk, in order.
    pub fn iter_chunks(&self) -> impl Iterator<Item = Result<T>> + use<T> {
        let (file, chunk_count) = (self.clone(), self.0.lock().extents.len());
        (0..chunk_count).map(move |index| file.read_chunk(index))
    }
}
