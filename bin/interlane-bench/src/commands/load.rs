//! `load`: drives a network that is already running, from one or more client machines.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::{OptionFuture, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use interlane_archive::Location;
use interlane_audit::AuditConfig;
use interlane_primitives::{ChainSpec, hash_value};
use interlane_rpc_types::NetworkFile;
use tokio::net::TcpListener;

use super::coordination::{ClientHello, Connection, accept_clients};
use super::{ReplicaArguments, WorkloadArguments, prepare_report_path};
use crate::clock::RunClock;
use crate::faults::{BaseObserver, FaultReport};
use crate::report::{Measurements, OperationTotals, Report};
use crate::scenario::{Scenario, wait_for_endpoint};
use crate::schedule::SenderSet;
use crate::verification;
use crate::wallets::Wallets;

/// How far the clocks of two machines may differ.
const MAX_CLOCK_ERROR_MS: u64 = 100;

/// The arguments of `load`.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    #[command(flatten)]
    replicas: ReplicaArguments,
    /// The network.json that `prepare` wrote for this workload. The network must not have carried any load.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// Where client 0 writes the JSON report of all clients.
    #[arg(long, value_name = "FILE")]
    report: PathBuf,
    /// The number of client machines. They divide the wallets among them.
    #[arg(long, value_name = "COUNT", default_value_t = 1, requires = "coordinator")]
    client_count: usize,
    /// Which client this is.
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    client_index: usize,
    /// The address on which client 0 listens for the records of the others. It is not authenticated.
    #[arg(long, value_name = "HOST:PORT")]
    coordinator: Option<String>,
    /// Does not replay the log. The safety check is then reported as not run.
    #[arg(long)]
    skip_audit: bool,
    /// An archive from which the replay reads the log. A run that outlasts the network's retention needs one.
    #[arg(long = "archive", value_name = "LOCATION", value_parser = Location::parse_argument, conflicts_with = "skip_audit")]
    archives: Vec<Location>,
}

/// Runs the command, and returns whether the workload passed. Clients other than 0 only deliver their record.
pub async fn run_command(arguments: Arguments) -> Result<bool> {
    let setup_start = Instant::now();
    let Arguments { client_index, client_count, .. } = arguments;
    ensure!(client_index < client_count, "--client-index {client_index} must be below --client-count {client_count}");
    let workload = arguments.workload.load_workload()?;
    let network = NetworkFile::read(&arguments.network)?;
    if client_index == 0 {
        prepare_report_path(&arguments.report)?;
    }
    let address = arguments.coordinator.as_deref().unwrap_or_default();
    // Listening before any step that can fail lets the other clients see the failure as a closed connection.
    let listener = OptionFuture::from((client_index == 0 && client_count > 1).then(|| TcpListener::bind(address)));
    let listener = listener.await.transpose().with_context(|| format!("cannot listen on --coordinator {address}"))?;
    let (senders, wallets) = rayon::join(
        || SenderSet::for_client(&workload, client_index, client_count),
        || Arc::new(Wallets::derive(&workload)),
    );
    let scenario = Scenario::new(&workload, &network, &wallets, &arguments.replicas.urls, None)?;
    let mut schedules = scenario.sign_schedules(&senders?)?;
    let hello = ClientHello {
        run_hash: hash_value(
            "bench-run",
            &(format!("{workload:?}"), network.genesis.compute_network_id(), client_count),
        ),
        client_index,
        lead_time_ms: scenario.estimate_lead_time(&mut schedules).as_millis() as u64,
    };

    if client_index > 0 {
        let mut coordinator = Connection::connect(address).await?;
        coordinator.send_value(&hello).await?;
        let clock = RunClock::new(coordinator.receive_value().await?);
        let totals = scenario.apply_load(schedules, clock, false).await?;
        coordinator.send_record(&scenario.record, &totals).await?;
        return Ok(true);
    }

    let chains = scenario.chains.iter().zip(&network.genesis.registry.chains);
    try_join_all(chains.map(|(chain, spec)| wait_for_chain(&chain.urls, spec))).await?;
    scenario.wait_for_replicas().await?;
    scenario.history.preload(&scenario.chains, &scenario.signer).await?;
    let (mut clients, lead_time_ms) = accept_clients(listener, client_count, &hello).await?;
    let base = BaseObserver::start(&network.genesis, None).await?;
    let origin_unix_ms = scenario.choose_origin_unix_ms(Duration::from_millis(lead_time_ms));
    for client in &mut clients {
        client.send_value(&origin_unix_ms).await?;
    }
    let setup_s = setup_start.elapsed().as_secs_f64();
    eprintln!("ready after {setup_s:.1} s; time 0 is Unix time {origin_unix_ms} ms");
    let mut totals = scenario.apply_load(schedules, RunClock::new(origin_unix_ms), true).await?;
    let others = try_join_all(clients.iter_mut().map(|client| client.receive_record(&scenario.record))).await;
    others.context("cannot receive the record of another client")?.into_iter().for_each(|other| totals.merge(other));
    let mut operations = OperationTotals::default();
    for chunk in scenario.record.iter_chunks() {
        operations.add_operations(&workload, &chunk?.operations);
    }
    if let Some(latency) = operations.summarize_latencies().get("cross") {
        eprintln!("all clients, before the checks: cross-rollup p50 {} ms, p99 {} ms", latency.p50, latency.p99);
    }

    let faults = workload
        .faults
        .iter()
        .map(|fault| FaultReport::for_skipped_fault(fault, "the runner did not start the nodes"))
        .collect();
    let mut skipped_fields = workload.network.list_packet_fields();
    skipped_fields.extend(workload.network.has_delay().then_some("network.rtt_ms"));
    skipped_fields.extend(workload.hardware.state_memory_mib.map(|_| "hardware.state_memory_mib"));
    skipped_fields.extend((workload.hardware.state_page_cache == Some(false)).then_some("hardware.state_page_cache"));
    let record = scenario.record.clone();
    let mut measurements =
        Measurements { origin_unix_ms, record, totals, faults, skipped_fields, setup_s, ..Measurements::default() };
    let audit = (!arguments.skip_audit).then(|| AuditConfig { archives: arguments.archives, ..AuditConfig::default() });
    verification::verify_run(&scenario, &mut measurements, &base, MAX_CLOCK_ERROR_MS, audit).await?;
    let report = Report::build(&workload, &arguments.workload.overrides, measurements)?;
    report.publish(&arguments.report)?;
    Ok(report.passed)
}

/// Waits for as many of `urls` as the genesis gives the chain nodes. The others can belong to nodes that join later.
async fn wait_for_chain(urls: &[String], spec: &ChainSpec) -> Result<()> {
    let endpoints: FuturesUnordered<_> = urls.iter().map(|url| wait_for_endpoint(url)).collect();
    endpoints.take(spec.operators.len() + spec.verifiers.len()).try_collect().await
}
