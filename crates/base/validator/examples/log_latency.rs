//! Measures the time from a block's timestamp until a follower has verified it, and the gaps between blocks.
//!
//! `log_latency disk DIRECTORY` runs four validators with real sockets and files, each on its own two threads.
//! `log_latency simulation BLOCK_TIME_MS ROUND_TRIP_MS [kill]` runs them in virtual time, and can kill one.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use interlane_follower::BaseClient;
use interlane_network::Network;
use interlane_primitives::{Genesis, NodeKey, Parameters};
use interlane_runtime::simulation::{LinkConfig, Simulation};
use interlane_runtime::{Runtime, RuntimeConfig};
use interlane_settlement::testing::TestNetwork;
use interlane_validator::Config;
use interlane_wire::base::ChainFilter;

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error>>;

const WARM_UP_BLOCK_COUNT: usize = 30;
const MEASURED_BLOCK_COUNT: usize = 300;

fn main() -> Result {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["disk", directory] => measure_on_disk(directory.as_ref()),
        ["simulation", block_time_ms, round_trip_ms, ref options @ ..] => {
            measure_in_simulation(block_time_ms.parse()?, round_trip_ms.parse()?, options == ["kill"])
        }
        _ => Err("expected `disk DIRECTORY` or `simulation BLOCK_TIME_MS ROUND_TRIP_MS [kill]`".into()),
    }
}

fn measure_on_disk(parent_directory: &Path) -> Result {
    let directory = tempfile::tempdir_in(parent_directory)?;
    let TestNetwork { mut genesis, validators, .. } = TestNetwork::new(40);
    for key in &validators {
        let free_address = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?;
        genesis.registry.addresses.insert(key.id(), free_address.to_string());
    }
    let create_executor = || tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
    let mut executors = Vec::new();
    for key in &validators {
        let executor = create_executor()?;
        let key_directory = directory.path().join(key.id().to_string());
        let config = RuntimeConfig { data_directory: key_directory.join("data"), key_directory };
        executor.block_on(async { start_validator(&Runtime::new(config)?, &genesis, key, Config::default()).await })?;
        executors.push(executor);
    }
    create_executor()?.block_on(async { measure_blocks(&Runtime::without_storage(), &genesis, || ()).await })
}

fn measure_in_simulation(block_time_ms: u64, round_trip_ms: u64, kills_validator: bool) -> Result {
    Simulation::run(1, |simulation| async move {
        let latency = Duration::from_millis(round_trip_ms) / 2;
        simulation.set_default_link(LinkConfig { latency, ..LinkConfig::default() });
        let TestNetwork { mut genesis, validators, .. } = TestNetwork::new(40);
        genesis.parameters = Parameters::new(block_time_ms, 4);
        let config = Config { timeout_margin_ms: Some(150 + round_trip_ms), ..Config::default() };
        for (index, key) in validators.iter().enumerate() {
            start_validator(&simulation.start_process(&format!("base-{index}")), &genesis, key, config.clone()).await?;
        }
        let inject_fault = || _ = kills_validator.then(|| simulation.kill_process("base-0"));
        measure_blocks(simulation.runtime(), &genesis, inject_fault).await
    })
}

async fn start_validator(runtime: &Runtime, genesis: &Genesis, key: &NodeKey, config: Config) -> Result {
    let network = Network::from_genesis(runtime, genesis, Some(key.clone()));
    network.listen(&genesis.registry.addresses[&key.id()])?;
    interlane_validator::start(&network, Arc::new(genesis.clone()), config).await?;
    Ok(())
}

async fn measure_blocks(runtime: &Runtime, genesis: &Genesis, inject_fault: impl FnOnce()) -> Result {
    let client = BaseClient::new(&Network::from_genesis(runtime, genesis, None), genesis)?;
    let mut feed = client.follow_latest(ChainFilter::All, true).await;
    for _ in 0..WARM_UP_BLOCK_COUNT {
        feed.next().await?;
    }
    inject_fault();
    let (mut latencies_ms, mut gaps_ms, mut previous_ms) = (Vec::new(), Vec::new(), runtime.get_unix_time_ms());
    for _ in 0..MEASURED_BLOCK_COUNT {
        let event = feed.next().await?;
        let now_ms = runtime.get_unix_time_ms();
        latencies_ms.push(now_ms.saturating_sub(event.block.header.timestamp_ms));
        gaps_ms.push(now_ms.saturating_sub(std::mem::replace(&mut previous_ms, now_ms)));
    }
    println!("latency ms: {}; gap ms: {}", summarize_samples(latencies_ms), summarize_samples(gaps_ms));
    Ok(())
}

fn summarize_samples(mut samples: Vec<u64>) -> String {
    samples.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|percentile| samples[(samples.len() * percentile).div_ceil(100) - 1]);
    format!("mean {:.1} p50 {p50} p99 {p99} max {max}", samples.iter().sum::<u64>() as f64 / samples.len() as f64)
}
