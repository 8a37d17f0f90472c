//! The blobs of the consensus library, as one file each.

use std::ops::RangeInclusive;
use std::sync::Arc;

use alloy_primitives::hex;
use commonware_runtime::{BlobVersion, Error, Handle, IoBufs, IoBufsMut, ReadOptions, Storage, WriteOptions};
use interlane_runtime::{Directory, File, Runtime};

use super::Context;

/// A directory of files named `<partition>.<blob name in hexadecimal>`.
pub(crate) struct BlobStore(Directory);

impl BlobStore {
    pub async fn open(runtime: &Runtime) -> std::io::Result<Self> {
        Ok(Self(runtime.open_directory("log-v1")?))
    }
}

impl Storage for Context {
    type Blob = Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Blob, u64, BlobVersion), Error> {
        let (directory, name) = (self.blobs().0.clone(), format!("{partition}.{}", hex::encode(name)));
        let runtime = self.runtime().clone();
        let open = move || {
            let file = directory.open_file(&name)?;
            let length = file.get_length()?;
            // The library assumes that whatever it reads during recovery is durable.
            if length > 0 {
                file.sync()?;
            }
            Ok((Blob { runtime, file }, length, *versions.end()))
        };
        self.runtime().run_blocking(open).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let names = match name {
            Some(name) => vec![name.to_vec()],
            None => self.scan(partition).await?,
        };
        for name in names {
            let (directory, name) = (self.blobs().0.clone(), format!("{partition}.{}", hex::encode(name)));
            self.runtime().run_blocking(move || directory.remove_file(&name)).await?;
        }
        Ok(())
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let prefix = format!("{partition}.");
        let files = self.blobs().0.list_files()?;
        Ok(files.iter().filter_map(|file| hex::decode(file.strip_prefix(&prefix)?).ok()).collect())
    }
}

pub(crate) struct Blob {
    runtime: Runtime,
    file: Arc<dyn File>,
}

impl commonware_runtime::Blob for Blob {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        _buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.read_at(offset, length, options).await
    }

    async fn read_at(&self, offset: u64, length: usize, _options: ReadOptions) -> Result<IoBufsMut, Error> {
        match self.file.read_at(offset, length) {
            Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => Err(Error::BlobInsufficientLength),
            result => Ok(Vec::from(result?).into()),
        }
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        self.file.write_at(offset, buffers.into().coalesce().as_ref())?;
        if options.contains(WriteOptions::SYNC) { self.sync().await } else { Ok(()) }
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        Ok(self.file.set_length(length)?)
    }

    async fn sync(&self) -> Result<(), Error> {
        self.start_sync().await.await
    }

    async fn start_sync(&self) -> Handle<()> {
        let file = self.file.clone();
        Handle::from_future(self.runtime.run_blocking(move || Ok(file.sync()?)))
    }
}
