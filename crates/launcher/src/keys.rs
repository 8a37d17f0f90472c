//! Key files: 32 bytes of Ed25519 secret in hexadecimal, readable only by their owner.

use std::{os::unix::fs::PermissionsExt, path::Path};

use interlane_primitives::{Hash, NodeKey};

use crate::{
    NodeError,
    files::{self, Secrecy},
};

/// Reads the key at `path`. A file that other users can access is refused.
pub fn read_key(path: &Path) -> Result<NodeKey, NodeError> {
    let mode = std::fs::metadata(path).map_err(NodeError::for_path(path))?.permissions().mode() & 0o777;
    require!(
        mode & 0o077 == 0,
        "key file {} is accessible to other users: expected mode 600, actual {mode:o}",
        path.display()
    );
    // The parser's own error would quote a part of the secret.
    let secret = files::read_text(path)?.trim().parse::<Hash>().map_err(|_| "expected 64 hexadecimal digits");
    Ok(NodeKey::from_secret(secret.map_err(NodeError::for_contents(path))?.0))
}

/// Reads the key at `path`, after creating it from the operating system's random source if it does not exist.
pub fn read_or_generate_key(path: &Path) -> Result<NodeKey, NodeError> {
    if !path.exists() {
        let secret = NodeKey::generate_secret().map_err(NodeError::for_component("the random source"))?;
        files::write_file(path, format!("{}\n", Hash::new(secret)).as_bytes(), Secrecy::Secret)?;
    }
    read_key(path)
}
