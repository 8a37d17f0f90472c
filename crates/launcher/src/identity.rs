//! Binds a data directory to one network, role and key.
//!
//! A checksummed manifest holds all three. The text file `identity` names the network, and is all that a directory of
//! release 0.4.0 has. Either one restores the other.

use std::io;

use interlane_consensus::LOG_DIRECTORY;
use interlane_network::Network;
use interlane_rpc_types::Role;
use interlane_runtime::{Directory, STORE_DIRECTORY};

use crate::NodeError;

const IDENTITY_FILE: &str = "identity";
const IDENTITY_MANIFEST: &str = "identity.v1";
/// Follows the network in both files. Earlier releases then refuse the directory, where they would miss its state, or
/// take the newer formats for damage and set them aside.
const FORMAT_SUFFIX: &str = " with data of format 3, which only a later release opens";
/// Takes the position of [`FORMAT_SUFFIX`] in the directories of commit 639ee01.
const PREVIOUS_FORMAT_SUFFIX: &str = " with data that only a later release opens";
const REMEDY: &str = "set data_directory to this node's own directory, or to an empty one";

/// The owner of a data directory.
pub(crate) struct Identity {
    directory: Directory,
    /// The network, the role and the key, as they appear in errors.
    fields: [String; 3],
    role: Role,
}

fn remove_format_suffix(network: &str) -> &str {
    network.trim_end_matches(FORMAT_SUFFIX).trim_end_matches(PREVIOUS_FORMAT_SUFFIX)
}

impl Identity {
    /// Refuses the data directory of `network` if another network, role or key has written it.
    pub fn check_directory(network: &Network, role: Role) -> Result<Self, NodeError> {
        let directory = network.runtime().open_data_directory().map_err(NodeError::for_component("the node"))?;
        let fields = [format!("network {}", network.network_id()), role.to_string(), network.node_id().to_string()];
        let identity = Self { directory: directory.without_damage_reports(), fields, role };
        let path = identity.directory.path();
        if let Some(mismatch) = identity.find_mismatch().map_err(NodeError::for_path(path))? {
            return Err(NodeError::Configuration(format!("data directory {} {mismatch}; {REMEDY}", path.display())));
        }
        Ok(identity)
    }

    /// Returns whether an earlier release was the last to use the directory.
    pub fn is_upgrade(&self) -> io::Result<bool> {
        let text = self.directory.read_replaceable_file(IDENTITY_FILE)?.unwrap_or_default();
        let is_current = text.ends_with(FORMAT_SUFFIX.as_bytes())
            || self.read_manifest()?.is_some_and(|[network, ..]| network.ends_with(FORMAT_SUFFIX));
        Ok(!is_current && self.has_data()?)
    }

    /// Claims a directory that is new or has a manifest, which must get its suffix before the services convert the data.
    pub fn claim_before_start(&self) -> Result<(), NodeError> {
        let path = self.directory.path();
        let has_manifest = self.read_manifest().map_err(NodeError::for_path(path))?.is_some();
        if has_manifest || !self.has_data().map_err(NodeError::for_path(path))? {
            self.claim_directory()?;
        }
        Ok(())
    }

    fn read_manifest(&self) -> io::Result<Option<[String; 3]>> {
        self.directory.read_manifest(IDENTITY_MANIFEST)
    }

    fn has_data(&self) -> io::Result<bool> {
        // An earlier release created an empty log directory after its data directory had vanished.
        Ok(self.directory.contains_entry(STORE_DIRECTORY)?
            || (self.directory.contains_entry(LOG_DIRECTORY)?
                && !self.directory.open_subdirectory(LOG_DIRECTORY)?.list_files()?.is_empty()))
    }

    fn find_mismatch(&self) -> io::Result<Option<String>> {
        let describe = |owner: &str, expected: &str, actual: &str| {
            (expected != actual).then(|| format!("belongs to another {owner}: expected {expected}, actual {actual}"))
        };
        if let Some([network, role, key]) = self.read_manifest()? {
            let actual = [remove_format_suffix(&network).to_owned(), role, key];
            let mut fields = ["genesis", "role", "node key"].into_iter().zip(self.fields.iter().zip(&actual));
            return Ok(fields.find_map(|(owner, (expected, actual))| describe(owner, expected, actual)));
        }
        let Some(text) = self.directory.read_file(IDENTITY_FILE)? else {
            let mismatch = format!("has data but no file `{IDENTITY_FILE}`, so it may belong to another network");
            return Ok(self.has_data()?.then_some(mismatch));
        };
        let actual = String::from_utf8_lossy(&text).escape_default().to_string();
        if let Some(mismatch) = describe("genesis", &self.fields[0], remove_format_suffix(&actual)) {
            return Ok(Some(format!("{mismatch} in the file `{IDENTITY_FILE}`")));
        }
        let is_validator = self.directory.contains_entry(LOG_DIRECTORY)?;
        let has_chains = self.directory.contains_entry("history")?;
        let actual_role = match (is_validator, has_chains) {
            (true, _) if self.role != Role::Base => "base",
            (false, true) if !matches!(self.role, Role::Operator | Role::Verifier | Role::Replica) => {
                "operator or verifier"
            }
            _ => return Ok(None),
        };
        Ok(describe("role", &self.fields[1], actual_role))
    }

    /// Records the identity. For a directory with data, call it once the services have accepted that data.
    pub fn claim_directory(&self) -> Result<(), NodeError> {
        let mut manifest = self.fields.clone();
        manifest[0] += FORMAT_SUFFIX;
        let write_files = || {
            if self.read_manifest()?.as_ref() != Some(&manifest) {
                self.directory.write_manifest(IDENTITY_MANIFEST, &manifest)?;
            }
            if self.directory.read_replaceable_file(IDENTITY_FILE)?.as_deref() != Some(manifest[0].as_bytes()) {
                self.directory.write_file(IDENTITY_FILE, manifest[0].as_bytes())?;
            }
            Ok(())
        };
        write_files().map_err(NodeError::for_path(self.directory.path()))
    }
}

#[cfg(test)]
mod tests {
    use interlane_runtime::simulation::{FileDamage, Simulation};
    use interlane_settlement::testing::TestNetwork;

    use super::*;

    #[test]
    fn a_log_directory_without_an_identity_is_accepted_only_if_it_is_empty() {
        Simulation::run(1, async |simulation| {
            let keys = TestNetwork::new(1);
            for (host, file_names) in [("empty", &[][..]), ("used", &["journal-0.wal"])] {
                let runtime = simulation.start_process(host);
                let directory = runtime.open_directory(LOG_DIRECTORY).unwrap();
                file_names.iter().for_each(|name| directory.write_file(name, b"votes").unwrap());
                let network = Network::from_genesis(&runtime, &keys.genesis, Some(keys.validators[0].clone()));
                assert_eq!(Identity::check_directory(&network, Role::Base).is_ok(), file_names.is_empty());
            }
        });
    }

    #[test]
    fn earlier_releases_refuse_a_directory_once_this_one_has_checked_it() {
        Simulation::run(1, async |simulation| {
            let keys = TestNetwork::new(1);
            for (host, suffix) in [("8b6a3d3", ""), ("639ee01", PREVIOUS_FORMAT_SUFFIX)] {
                let runtime = simulation.start_process(host);
                let network = Network::from_genesis(&runtime, &keys.genesis, Some(keys.validators[0].clone()));
                let (directory, text) =
                    (runtime.open_data_directory().unwrap(), format!("network {}", network.network_id()));
                let previous = [format!("{text}{suffix}"), "base".into(), network.node_id().to_string()];
                directory.write_manifest(IDENTITY_MANIFEST, &previous).unwrap();
                directory.write_file(IDENTITY_FILE, text.as_bytes()).unwrap();
                runtime.open_store().unwrap();
                for _ in 0..2 {
                    let identity = Identity::check_directory(&network, Role::Base).unwrap();
                    identity.claim_before_start().unwrap();
                    // Those releases accept only `text`, with or without the previous suffix. 6a83835 reads only the file.
                    let [actual, ..] = identity.read_manifest().unwrap().unwrap();
                    assert_ne!(actual.trim_end_matches(PREVIOUS_FORMAT_SUFFIX), text);
                    assert_ne!(directory.read_file(IDENTITY_FILE).unwrap().unwrap(), text.as_bytes());
                }
            }
        });
    }

    #[test]
    fn either_identity_file_restores_an_unreadable_other_one() {
        Simulation::run(1, async |simulation| {
            let keys = TestNetwork::new(1);
            let start_node = || {
                let runtime = simulation.start_process("node");
                let network = Network::from_genesis(&runtime, &keys.genesis, Some(keys.validators[0].clone()));
                Identity::check_directory(&network, Role::Base).unwrap().claim_directory().unwrap();
                runtime.open_store().unwrap();
            };
            start_node();
            for path in ["data/identity", "data/identity.v1.manifest", "data/identity"] {
                simulation.damage_file("node", path, &FileDamage::FailReads { offset: 0 });
                start_node();
            }
        });
    }
}
