//! The server's state for the operator of a simulated cluster, without a listener.

use std::sync::Arc;
use std::time::Duration;

use interlane_mempool::TransactionLog;
use interlane_network::Direction;
use interlane_runtime::{Directory, Runtime};
use interlane_wire::rollup::GetOlderBlocks;
use tempfile::TempDir;

use crate::chain::Node;
use crate::eth::FilterFiles;
use crate::harness::{Cluster, OPERATOR, TIMEOUT, VERIFIERS};

pub(crate) struct TestNode {
    pub node: Arc<Node>,
    /// Nothing drives it, so the announcer indexes no block.
    _executor: tokio::runtime::Runtime,
    _directory: TempDir,
}

impl TestNode {
    pub fn new(cluster: &Cluster) -> Self {
        let executor = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let directory = tempfile::tempdir().unwrap();
        let files = Directory::open(directory.path()).unwrap();
        let runtime = executor.block_on(async { Runtime::without_storage() });
        let rollup = cluster.nodes[OPERATOR].clone();
        let log = TransactionLog::open(runtime.clone(), files.clone(), rollup.mempool().clone()).unwrap();
        let node = Node::new(runtime, rollup, log, FilterFiles::new(files), Default::default()).unwrap();
        Self { node: Arc::new(node), _executor: executor, _directory: directory }
    }

    /// Restarts the operator from a snapshot, with none of the blocks before it. Needs `max_replay_duration` to be zero.
    pub async fn rebuild_without_blocks(cluster: &mut Cluster) -> Self {
        cluster.sleep_ms(20_000).await;
        for host in VERIFIERS {
            cluster.networks[host].intercept_responses::<GetOlderBlocks>(Direction::Outgoing, |_, _| None);
        }
        cluster.config.retention = Some(Duration::from_secs(3_600));
        cluster.simulation.wipe_disk(OPERATOR);
        cluster.start_host(OPERATOR).await;
        cluster.simulation.wait_until(TIMEOUT, || cluster.nodes[OPERATOR].check_ready().is_ok()).await;
        Self::new(cluster)
    }
}
