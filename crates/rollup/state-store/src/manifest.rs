//! The file that names all others. It is replaced atomically.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::codec;
use interlane_runtime::{Directory, decode_with_checksum, encode_with_checksum};

use crate::StateId;
use crate::files::JobId;
use crate::log::LogPosition;
use crate::shard_file::ShardReference;

pub const MANIFEST_NAME: &str = "manifest";
/// Version of the manifest and of the log.
const STORE_VERSION: u8 = 1;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// Above the job of every file that any manifest has named.
    pub next_job_id: JobId,
    /// The segment from which the log is needed.
    pub log_start: LogPosition,
    /// The log was synced up to here.
    pub log_end: LogPosition,
    pub states: BTreeMap<StateId, StateManifest>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct StateManifest {
    pub generation: JobId,
    /// In key order.
    pub shards: Vec<ShardReference>,
}

impl Manifest {
    pub fn read(directory: &Directory) -> io::Result<Option<Self>> {
        let Some(bytes) = directory.read_file(MANIFEST_NAME)? else { return Ok(None) };
        let content: Vec<u8> =
            decode_with_checksum(&bytes).ok_or_else(|| directory.report_damage(MANIFEST_NAME, "wrong checksum"))?;
        // An intact manifest that does not decode is that of a later release, and must not be rebuilt.
        codec::decode_versioned(STORE_VERSION, &content).map(Some).map_err(|error| {
            io::Error::new(
                io::ErrorKind::Unsupported,
                format!("{}/{MANIFEST_NAME}: {error}", directory.path().display()),
            )
        })
    }

    pub fn encode(&self) -> Vec<u8> {
        encode_with_checksum(&codec::encode_versioned(STORE_VERSION, self))
    }
}
