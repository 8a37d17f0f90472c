//! Object storage in memory that can fail, and whose objects a test can remove and alter.

use std::sync::Arc;

use futures::TryStreamExt;
use futures::stream::BoxStream;
use interlane_archive::Location;
use interlane_primitives::{Bytes, Height};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, PutMultipartOptions,
    PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum StoreFault {
    Outage,
    /// Confirms writes, and stores nothing.
    DropsWrites,
    /// Changes one byte of each written segment.
    AltersWrites,
}

#[derive(Debug, Default)]
pub struct TestStore {
    pub objects: InMemory,
    pub fault: Mutex<Option<StoreFault>>,
}

pub fn get_segment_path(first_height: Height) -> Path {
    format!("v1/segments/00000000/{first_height:013}").into()
}

impl TestStore {
    pub fn to_location(self: &Arc<Self>) -> Location {
        Location::from_store("memory", self.clone())
    }

    pub async fn list_paths(&self) -> Vec<Path> {
        self.objects.list(None).map_ok(|object| object.location).try_collect().await.unwrap()
    }

    pub async fn read_object(&self, path: &Path) -> Bytes {
        self.objects.get(path).await.unwrap().bytes().await.unwrap()
    }

    pub async fn write_object(&self, path: &Path, bytes: impl Into<PutPayload>) {
        self.objects.put(path, bytes.into()).await.unwrap();
    }

    pub async fn remove_object(&self, path: &Path) {
        self.objects.delete(path).await.unwrap();
    }

    fn check_available(&self) -> Result<()> {
        match *self.fault.lock() {
            Some(StoreFault::Outage) => Err(Error::Generic { store: "memory", source: "simulated outage".into() }),
            _ => Ok(()),
        }
    }
}

impl std::fmt::Display for TestStore {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.objects.fmt(formatter)
    }
}

#[async_trait::async_trait]
impl ObjectStore for TestStore {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.check_available()?;
        let (fault, mut bytes) = (*self.fault.lock(), Bytes::from(payload).to_vec());
        match fault {
            Some(StoreFault::DropsWrites) => return Ok(PutResult { e_tag: None, version: None }),
            Some(StoreFault::AltersWrites) if path.as_ref().contains("segments") => bytes[1] ^= 1,
            _ => {}
        }
        self.objects.put_opts(path, bytes.into(), options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.check_available()?;
        self.objects.get_opts(path, options).await
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        Err(Error::NotImplemented)
    }

    async fn delete(&self, _: &Path) -> Result<()> {
        panic!("an archiver deletes nothing")
    }

    fn list(&self, _: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        panic!("nothing may list the whole archive")
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.check_available()?;
        self.objects.list_with_delimiter(prefix).await
    }

    async fn copy(&self, _: &Path, _: &Path) -> Result<()> {
        Err(Error::NotImplemented)
    }

    async fn copy_if_not_exists(&self, _: &Path, _: &Path) -> Result<()> {
        Err(Error::NotImplemented)
    }
}
