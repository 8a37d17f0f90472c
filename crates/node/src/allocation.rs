//! Allocation files on disk: importing them, and finding them by their hash.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use interlane_execution::{AccountGroup, Allocation};
use interlane_primitives::{
    Address, Amount, AssetIndex, AssetSpec, ChainGenesis, Hash, Hashable, is_reserved_address, parse_checked_address,
};

use crate::{
    NodeError,
    files::{self, Secrecy},
};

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
        read_encoded_allocation(&get_allocation_path(&directory, hash)).map_err(io::Error::other)
    })
}

fn read_encoded_allocation(path: &Path) -> Result<Allocation, NodeError> {
    Allocation::decode(&std::fs::read(path).map_err(NodeError::for_path(path))?).map_err(NodeError::for_contents(path))
}

/// Reads an encoded allocation or, if `path` ends in `.csv`, rows of an address, an asset symbol and an amount in the
/// asset's smallest unit.
pub fn read_allocation(path: &Path, assets: &[AssetSpec]) -> Result<Allocation, NodeError> {
    if !path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("csv")) {
        return read_encoded_allocation(path);
    }
    let file = std::fs::File::open(path).map_err(NodeError::for_path(path))?;
    parse_balances(file, assets).map_err(NodeError::for_contents(path))
}

fn parse_balances(input: impl io::Read, assets: &[AssetSpec]) -> Result<Allocation, String> {
    let mut balances: BTreeMap<(Address, AssetIndex), Amount> = BTreeMap::new();
    for row in
        csv::ReaderBuilder::new().has_headers(false).flexible(true).trim(csv::Trim::All).from_reader(input).records()
    {
        let row = row.map_err(|error| error.to_string())?;
        let fields: Vec<_> = row.iter().collect();
        if fields.iter().all(|field| field.is_empty()) || fields[0].eq_ignore_ascii_case("address") {
            continue;
        }
        let describe_error = |cause: String| format!("row {:?}: {cause}", fields.join(","));
        let (address, asset, amount) = parse_row(&fields, assets).map_err(describe_error)?;
        if balances.insert((address, asset), amount).is_some() {
            return Err(describe_error("an earlier row has the same address and asset".into()));
        }
    }
    if balances.values().all(|&amount| amount == 0) {
        return Err("the file has no balance; to start a chain empty, remove its allocation from the topology".into());
    }
    let mut groups: BTreeMap<Vec<(AssetIndex, Amount)>, Vec<Address>> = BTreeMap::new();
    for rows in Vec::from_iter(balances).chunk_by(|left, right| left.0.0 == right.0.0) {
        groups.entry(rows.iter().map(|&((_, asset), amount)| (asset, amount)).collect()).or_default().push(rows[0].0.0);
    }
    Ok(Allocation {
        groups: groups.into_iter().map(|(balances, addresses)| AccountGroup::new(addresses, balances)).collect(),
    })
}

fn parse_row(fields: &[&str], assets: &[AssetSpec]) -> Result<(Address, AssetIndex, Amount), String> {
    let [address, symbol, amount] = fields else { return Err("expected 3 fields: address, asset, amount".into()) };
    let address = parse_checked_address(address).map_err(|error| format!("invalid address: {error}"))?;
    if is_reserved_address(address) {
        return Err("nobody can spend from the address".into());
    }
    let mut matches = (0..=u16::MAX).zip(assets).filter(|(_, asset)| asset.symbol.eq_ignore_ascii_case(symbol));
    let (index, _) = matches.next().ok_or("unknown asset symbol")?;
    if matches.next().is_some() {
        return Err("several assets have the same symbol, ignoring case".into());
    }
    let amount = amount.parse().map_err(|_| "the amount is not a whole number of the asset's smallest unit")?;
    Ok((address, AssetIndex(index), amount))
}
