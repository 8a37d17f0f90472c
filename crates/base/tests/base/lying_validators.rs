//! Validators that propose, and vote for, a fork below the finalized height.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use interlane_log::{Ancestry, Application, Config, Log};
use interlane_primitives::{Block, Body, Hashable, Header};
use interlane_runtime::simulation::Simulation;

use crate::cluster::{Cluster, HOSTS, TIMEOUT};

/// Proposes a new child of the genesis block in each of its views.
struct ForkProposer {
    genesis: Header,
    proposal_count: AtomicU64,
}

impl Application for ForkProposer {
    fn propose(&self, mut ancestry: Ancestry) -> BoxFuture<'_, Option<Arc<Block>>> {
        Box::pin(async move {
            let previous = ancestry.next().await?.header.clone();
            self.proposal_count.fetch_add(1, Ordering::Relaxed);
            let header = Header {
                log_index: previous.log_index + 1,
                log_parent_hash: previous.compute_hash(),
                height: 1,
                parent_hash: self.genesis.compute_hash(),
                timestamp_ms: previous.timestamp_ms + 50,
                ..self.genesis.clone()
            };
            Some(Arc::new(Block { header, body: Body::default() }))
        })
    }

    fn verify(&self, _ancestry: Ancestry) -> BoxFuture<'_, bool> {
        Box::pin(async { true })
    }
}

async fn start_liar(cluster: &mut Cluster, index: usize) -> Arc<ForkProposer> {
    cluster.validators.remove(&index);
    let genesis = cluster.client.light_client().genesis_header().clone();
    let config = Config {
        validators: cluster.keys.genesis.validators.clone(),
        genesis_block: Arc::new(Block { header: genesis.clone(), body: Body::default() }),
        block_time: cluster.keys.genesis.parameters.block_time(),
        timeout_margin: Duration::from_millis(150),
    };
    let proposer = Arc::new(ForkProposer { genesis, proposal_count: AtomicU64::new(0) });
    let network = cluster.start_endpoint(HOSTS[index], &cluster.keys.validators[index]);
    Log::start(&network, config, proposer.clone()).await.unwrap();
    proposer
}

#[test]
fn f20_fork_below_finality_from_one_validator_is_skipped() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        cluster.finalize_blocks(5).await;
        let liar = start_liar(&mut cluster, 3).await;
        cluster.order_slot().await;
        cluster.finalize_blocks(30).await;
        assert!(liar.proposal_count.load(Ordering::Relaxed) >= 5);
        cluster.replay_blocks(0).await;
    });
}

#[test]
fn f20_fork_below_finality_from_a_quorum_halts_a_validator_also_after_a_restart() {
    Simulation::run(2, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        cluster.finalize_blocks(5).await;
        for index in 1..4 {
            start_liar(&mut cluster, index).await;
        }
        for _ in 0..2 {
            let handle = cluster.validators[&0].0.clone();
            simulation
                .wait_until(TIMEOUT, || handle.get_readiness().is_err_and(|reason| reason.contains("halted")))
                .await;
            assert!(handle.get_head().height >= cluster.feed.view().head().header.height);
            cluster.start_validator(0).await;
        }
    });
}
