//! Allocation files on disk: importing them, and finding them by their hash.

use std::{
    io::{self, BufRead},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use interlane_execution::{ALLOCATION_VERSION, Allocation, IMPORT_VERSION};
use interlane_primitives::{AssetSpec, ChainGenesis, Hash, Hashable};
use interlane_runtime::is_resource_error;

use crate::{
    NodeError,
    balances::parse_balances,
    files::{self, Secrecy},
    import::{OldChain, import_state},
};

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Returns the allocation that has a given hash. It may block on the disk.
pub type AllocationLoader = Arc<dyn Fn(Hash) -> io::Result<Allocation> + Send + Sync>;

/// An encoded allocation, and what the genesis says of it.
#[derive(Clone, Debug)]
pub struct AllocationFile {
    pub path: PathBuf,
    pub genesis: ChainGenesis,
}

/// Returns the path at which a node looks for the allocation `hash`.
pub fn get_allocation_path(directory: &Path, hash: Hash) -> PathBuf {
    directory.join(format!("{hash:x}.allocation"))
}

impl AllocationFile {
    /// Checks `allocation` and writes it to `directory`, named by its hash.
    pub fn write(directory: &Path, allocation: &Allocation) -> Result<Self, NodeError> {
        let genesis = allocation.compute_genesis().map_err(|error| NodeError::Configuration(error.to_string()))?;
        let path = get_allocation_path(directory, genesis.allocation_hash);
        files::write_file(&path, &allocation.encode(), Secrecy::Public)?;
        Ok(Self { path, genesis })
    }

    /// Makes the file available to the nodes that read `directory`, with a symbolic link.
    pub fn link_into(&self, directory: &Path) -> Result<(), NodeError> {
        let link_path = get_allocation_path(directory, self.genesis.allocation_hash);
        if link_path.exists() {
            return Ok(());
        }
        let target = self.path.canonicalize().map_err(NodeError::for_path(&self.path))?;
        // An earlier link may point to a file that has since been moved.
        std::fs::remove_file(&link_path).ok();
        std::fs::create_dir_all(directory)
            .and_then(|()| std::os::unix::fs::symlink(target, &link_path))
            .map_err(NodeError::for_path(&link_path))
    }
}

/// Returns a loader of the files in `directory`. The empty allocation needs no file.
pub fn create_allocation_loader(directory: PathBuf) -> AllocationLoader {
    Arc::new(move |hash| {
        if hash == Allocation::default().compute_hash() {
            return Ok(Allocation::default());
        }
        retry_while_refused(|| read_encoded_allocation(&get_allocation_path(&directory, hash)))
            .map_err(io::Error::other)
    })
}

/// Repeats `read` while the process lacks a descriptor or memory, because any error halts the chain.
fn retry_while_refused<T>(mut read: impl FnMut() -> Result<T, NodeError>) -> Result<T, NodeError> {
    loop {
        match read() {
            Err(NodeError::File { path, error })
                if is_resource_error(&error) && error.kind() != io::ErrorKind::PermissionDenied =>
            {
                tracing::warn!(path = %path.display(), %error, "cannot read the allocation file yet");
                std::thread::sleep(RETRY_DELAY);
            }
            result => return result,
        }
    }
}

fn read_encoded_allocation(path: &Path) -> Result<Allocation, NodeError> {
    Allocation::decode(&std::fs::read(path).map_err(NodeError::for_path(path))?).map_err(NodeError::for_contents(path))
}

/// Reads an encoded allocation, a JSON dump of the state of `old_chain` or, if `path` ends in `.csv`, rows of an address,
/// an asset symbol and an amount in the asset's smallest unit.
pub fn read_allocation(
    path: &Path,
    assets: &[AssetSpec],
    old_chain: Option<&OldChain>,
) -> Result<Allocation, NodeError> {
    let mut file = io::BufReader::new(std::fs::File::open(path).map_err(NodeError::for_path(path))?);
    let allocation = if path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("csv")) {
        let bytes = std::fs::read(path).map_err(NodeError::for_path(path))?;
        parse_balances(&bytes, assets).map_err(NodeError::for_contents(path))?
    } else if matches!(file.fill_buf().map_err(NodeError::for_path(path))?, [ALLOCATION_VERSION | IMPORT_VERSION, ..]) {
        read_encoded_allocation(path)?
    } else {
        let imported = import_state(file, old_chain).map_err(NodeError::for_contents(path))?;
        Allocation { groups: Vec::new(), imported: Some(imported) }
    };
    require!(
        allocation.imported.is_some() == old_chain.is_some(),
        "a chain must have old_chain exactly if its allocation is a state dump, and {} is {}one",
        path.display(),
        if old_chain.is_some() { "not " } else { "" }
    );
    Ok(allocation)
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;

    #[test]
    fn only_a_read_that_lacks_a_resource_is_repeated() {
        for (errno, is_repeated) in [(Errno::MFILE, true), (Errno::NOENT, false), (Errno::ACCESS, false)] {
            let mut error = Some(NodeError::for_path(Path::new("file"))(errno.into()));
            assert_eq!(retry_while_refused(|| error.take().map_or(Ok(()), Err)).is_ok(), is_repeated, "{errno}");
        }
    }
}
