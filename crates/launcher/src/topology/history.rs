//! The topology's `[history]`: how much the network keeps, and where it archives the rest.

use std::collections::BTreeMap;

use interlane_archive::Location;
use interlane_primitives::HistoryPolicy;
use interlane_rpc_types::Role;
use serde::{Deserialize, Serialize};

use super::{Topology, TopologyNode};
use crate::{NodeError, PublicKeys};

/// A production network states either `keep_everything`, or `retention_ms` and `archives`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HistorySettings {
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub keep_everything: bool,
    /// The governed retention, and the default of every node's own.
    pub retention_ms: Option<u64>,
    pub snapshot_interval_ms: Option<u64>,
    /// How many archives must have a block before it is pruned. The default is all of them.
    pub archive_threshold: Option<u16>,
    /// The location of each archiver, by its node's name.
    pub archives: Option<BTreeMap<String, Location>>,
}

impl HistorySettings {
    pub(super) fn is_empty(&self) -> bool {
        let Self { keep_everything, retention_ms, snapshot_interval_ms, archive_threshold, archives } = self;
        !keep_everything
            && retention_ms.or(*snapshot_interval_ms).is_none()
            && archive_threshold.is_none()
            && archives.is_none()
    }

    /// Returns the location that the archiver `node_name` writes.
    pub fn find_archive(&self, node_name: &str) -> Option<&Location> {
        self.archives.as_ref()?.get(node_name)
    }

    pub(super) fn validate_archives(&self, nodes: &[TopologyNode<'_>]) -> Result<(), NodeError> {
        let archivers = Vec::from_iter(nodes.iter().filter(|node| node.role == Role::Archiver));
        let mut owners = BTreeMap::new();
        for node in &archivers {
            let Some(location) = self.find_archive(node.name) else {
                return Err(NodeError::Configuration(format!(
                    "node {} has no location in history.archives",
                    node.name
                )));
            };
            // Two hosts can each have a directory of one name.
            let host = location.get_directory().map(|_| &node.host.name);
            let owner = *owners.entry((location.to_string(), host)).or_insert(node.name);
            require!(owner == node.name, "nodes {owner} and {} have the same location in history.archives", node.name);
        }
        Ok(())
    }
}

impl Topology {
    /// Returns the policy of a new network. `public_keys` has every node.
    pub(crate) fn create_history_policy(&self, public_keys: &PublicKeys) -> Result<HistoryPolicy, NodeError> {
        let HistorySettings { keep_everything, retention_ms, snapshot_interval_ms, archive_threshold, archives } =
            &self.history;
        require!(!keep_everything || retention_ms.is_none(), "[history] has both keep_everything and retention_ms");
        require!(
            self.test_network || *keep_everything || retention_ms.is_some(),
            "the topology does not say how much history the network keeps; in [history], set retention_ms and archives, \
             or keep_everything = true"
        );
        require!(
            self.test_network || *keep_everything || archives.is_some(),
            "[history] has retention_ms but no archives; name an archiver and its location, or set archives = {{}} to \
             lose the older history for good"
        );
        let (nodes, mut archivers) = (self.list_nodes()?, Vec::new());
        for name in archives.iter().flat_map(BTreeMap::keys) {
            let is_archiver = nodes.iter().any(|node| node.name == name && node.role == Role::Archiver);
            require!(is_archiver, "history.archives names {name}, which is no archiver of any host");
            archivers.push(public_keys[name]);
        }
        Ok(HistoryPolicy {
            retention_ms: *retention_ms,
            snapshot_interval_ms: snapshot_interval_ms.unwrap_or(HistoryPolicy::default().snapshot_interval_ms),
            archive_threshold: archive_threshold.unwrap_or(u16::try_from(archivers.len()).unwrap_or(u16::MAX)),
            archivers,
        })
    }
}
