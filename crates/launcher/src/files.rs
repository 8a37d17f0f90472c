//! Reads and writes configuration files, with the path in every error.

use std::{
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use serde::{Serialize, de::DeserializeOwned};

use crate::NodeError;

/// Whether a file holds a secret.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Secrecy {
    Public,
    /// Only its owner can read it, and it is never replaced.
    Secret,
}

/// Returns the text at `path`, without a byte order mark.
pub fn read_text(path: &Path) -> Result<String, NodeError> {
    Ok(std::fs::read_to_string(path).map_err(NodeError::for_path(path))?.trim_start_matches('\u{feff}').to_owned())
}

/// Parses the TOML file at `path`.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, NodeError> {
    toml::from_str(&read_text(path)?).map_err(NodeError::for_contents(path))
}

/// Parses the JSON file at `path`.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, NodeError> {
    serde_json::from_str(&read_text(path)?).map_err(NodeError::for_contents(path))
}

/// Replaces the file at `path` atomically with `value` as TOML.
pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<(), NodeError> {
    write_file(path, toml::to_string(value).map_err(NodeError::for_contents(path))?.as_bytes(), Secrecy::Public)
}

/// Replaces the file at `path` atomically with `value` as JSON.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<(), NodeError> {
    let text = serde_json::to_string_pretty(value).map_err(NodeError::for_contents(path))? + "\n";
    write_file(path, text.as_bytes(), Secrecy::Public)
}

/// Writes `path` atomically and durably, and creates its missing directories.
pub(crate) fn write_file(path: &Path, contents: &[u8], secrecy: Secrecy) -> Result<(), NodeError> {
    // A start with an unchanged configuration must not need free space.
    if secrecy == Secrecy::Public && std::fs::read(path).is_ok_and(|existing| existing == contents) {
        return Ok(());
    }
    let directory = resolve_path(path, Path::new("."))?;
    let write_contents = || -> io::Result<()> {
        interlane_runtime::Directory::open(&directory)?;
        let permissions = PermissionsExt::from_mode(if secrecy == Secrecy::Secret { 0o600 } else { 0o644 });
        let mut file = tempfile::Builder::new().permissions(permissions).tempfile_in(&directory)?;
        file.write_all(contents)?;
        file.as_file().sync_all()?;
        match secrecy {
            Secrecy::Public => file.persist(path)?,
            Secrecy::Secret => file.persist_noclobber(path)?,
        };
        std::fs::File::open(&directory)?.sync_all()
    };
    write_contents().map_err(NodeError::for_path(path))
}

/// Returns the absolute form of `path`, which the file `origin` contains.
pub(crate) fn resolve_path(origin: &Path, path: &Path) -> Result<PathBuf, NodeError> {
    std::path::absolute(origin.with_file_name(path)).map_err(NodeError::for_path(path))
}
