//! Changes many keys of one rollup, and then rebuilds a verifier from nothing.
//!
//! The validators, the storage node and the rebuilt verifier are the real services, in one process, with their own directories
//! and TCP connections. The blocks that change the keys are synthetic, because executing them would take an hour. Their node
//! stores and exports them with the real code.

mod base;
#[path = "../../tests/snapshot/synthetic.rs"]
mod synthetic;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::ensure;
use clap::{Parser, ValueEnum};
use interlane_execution::derive_storage_key;
use interlane_network::Direction;
use interlane_primitives::{Address, Hash};
use interlane_wire::snapshot::GetSnapshotPart;
use rayon::prelude::*;
use tokio::task::block_in_place;

use self::base::{Base, CHAIN, RECIPIENT, wait_until};
use self::synthetic::{INDEX, SyntheticNode};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Step {
    /// Creates a network, and changes the keys. After each snapshot it waits until the nodes have pruned.
    Grow,
    /// Restarts that network, and times an empty verifier. It can be repeated.
    Rebuild,
}

#[derive(Parser)]
struct Arguments {
    step: Step,
    /// Holds the nodes' directories, which take up to 200 bytes for each key. Delete it afterwards.
    #[arg(long)]
    directory: PathBuf,
    #[arg(long, default_value_t = 120_000_000)]
    key_count: u64,
    /// Snapshots in which the keys are added. One more then changes a hundredth of them.
    #[arg(long, default_value_t = 4)]
    snapshot_count: u64,
    /// The memory for states, of each rollup node.
    #[arg(long, default_value_t = 1 << 30)]
    memory_bytes: usize,
    /// `cargo bench` passes it.
    #[arg(long, hide = true)]
    bench: bool,
}

/// A block's keys share their first byte. It then reads few shards, which makes the state grow several times as fast.
const BLOCK_COUNT: u64 = 256;

/// Returns one of the keys whose first byte is `block_index`, and its value of eight bytes in snapshot `round`.
fn create_entry(block_index: u64, index: u64, round: u64) -> (Hash, Hash) {
    let mut key =
        derive_storage_key(Address::with_last_byte(block_index as u8), index.try_into().expect("a slot has 256 bits"));
    key[0] = block_index as u8;
    (key, Hash::left_padding_from(&[&[0x80 | round as u8], &key[1..8]].concat()))
}

fn measure_directory(path: &Path) -> u64 {
    let entries = std::fs::read_dir(path).into_iter().flatten().flatten();
    let measure = |entry: std::fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_file() => metadata.len(),
        _ => measure_directory(&entry.path()),
    };
    entries.map(measure).sum()
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    tracing_subscriber::fmt().with_env_filter(tracing_subscriber::EnvFilter::from_default_env()).init();
    let base = Base::start(&arguments.directory, arguments.step == Step::Grow).await?;
    match arguments.step {
        Step::Grow => grow_state(base, arguments).await?,
        Step::Rebuild => rebuild_verifier(base, arguments).await?,
    }
    // The services have no shutdown.
    std::process::exit(0)
}

async fn grow_state(mut base: Base, arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { directory, key_count, snapshot_count, memory_bytes, .. } = arguments;
    let source_network = base.start_network(&base.keys.verifiers[0].clone(), "source")?;
    let source =
        SyntheticNode::start(&source_network, &base.keys.genesis.registry, base.allocation.clone(), memory_bytes);
    let sent_bytes = Arc::new(AtomicU64::new(0));
    let counter = sent_bytes.clone();
    source_network.intercept_responses::<GetSnapshotPart>(Direction::Outgoing, move |_, part| {
        counter.fetch_add(part.len() as u64, Relaxed);
        Some(part)
    });

    println!(
        "| Keys | Changed | Export, s | Certified after, s | Sent, B/changed key | Stored, B/key | Floor | First block |"
    );
    let round_count = key_count.div_ceil(BLOCK_COUNT * snapshot_count);
    for round in 0..=snapshot_count {
        let indexes = match round < snapshot_count {
            true => round * round_count..(round + 1) * round_count,
            false => 0..(round_count * snapshot_count).div_ceil(100),
        };
        let changed_count = (indexes.end - indexes.start) * BLOCK_COUNT;
        let mut inputs = base.order_empty_blocks(BLOCK_COUNT).await?.into_iter();
        block_in_place(|| {
            for (block_index, input) in (0..).zip(inputs.by_ref()) {
                let changes =
                    indexes.clone().into_par_iter().map(|index| create_entry(block_index, index, round)).collect();
                source.store_block(changes, &[], |header| {
                    (header.timestamp_ms, header.anchor, header.asset_count) = (input.timestamp_ms, input.anchor, 1);
                    header.input_hash = interlane_primitives::Hashable::compute_hash(&input);
                });
            }
        });
        let started_at = Instant::now();
        let number = block_in_place(|| source.export_block()).manifest().header().number;
        let export_seconds = started_at.elapsed().as_secs_f64();
        base.attest(source_network.key(), source.store.read_state()?.state.compute_report());
        let table = base
            .wait_for_table(|table| table.get_snapshots(INDEX).last().is_some_and(|id| id.block_number == number))
            .await?;
        let (certified_seconds, height) =
            (started_at.elapsed().as_secs_f64(), table.get_snapshots(INDEX).last().map_or(0, |id| id.base_height));
        tracing::info!(height, "the snapshot is certified");
        source.exports.0.lock().clear();
        block_in_place(|| source.store.retain_changes(Some(number), &[]).and_then(|()| source.states.sweep_files()))?;

        let floor_height = base.wait_for_table(|table| table.floor_height >= height).await?.floor_height;
        tracing::info!(floor_height, "the floor has passed the snapshot");
        let first_height = base.wait_for_pruning().await?;
        let total_count = round_count * (round + 1).min(snapshot_count) * BLOCK_COUNT;
        let sent_per_key = sent_bytes.swap(0, Relaxed) as f64 / changed_count as f64;
        let stored_per_key =
            measure_directory(&directory.join("base-0/certified-snapshots")) as f64 / total_count as f64;
        println!(
            "| {total_count} | {changed_count} | {export_seconds:.2} | {certified_seconds:.1} | {sent_per_key:.2} | {stored_per_key:.1} | {floor_height} | {first_height} |"
        );
    }
    // No later step reads it.
    Ok(std::fs::remove_dir_all(directory.join("source"))?)
}

async fn rebuild_verifier(
    base: Base,
    Arguments { directory, snapshot_count, memory_bytes, .. }: Arguments,
) -> anyhow::Result<()> {
    if directory.join("verifier").exists() {
        std::fs::remove_dir_all(directory.join("verifier"))?;
    }
    let started_at = Instant::now();
    let verifier = base.start_verifier(memory_bytes)?;
    wait_until(Duration::from_secs(1_200), || verifier.check_ready().is_ok()).await?;
    let (ready_seconds, chain) =
        (started_at.elapsed().as_secs_f64(), verifier.get_chain(CHAIN).expect("the verifier is ready"));
    let (state, (key, value)) = (chain.get_finalized_state()?, create_entry(7, 0, snapshot_count));
    ensure!(state.compute_report().commitment == base.get_record().commitment, "the verifier has another state");
    ensure!(state.get_value(&key) == value, "the verifier has a wrong value");
    // It is the only running verifier, so the commitment needs it.
    let payment_count = state.get_account(RECIPIENT).balance;
    base.order_payment(payment_count as u64).await?;
    let is_paid =
        || chain.get_finalized_state().is_ok_and(|state| state.get_account(RECIPIENT).balance > payment_count);
    wait_until(Duration::from_secs(60), is_paid).await?;
    let (paid_seconds, memory_mib) = (started_at.elapsed().as_secs_f64(), verifier.count_state_memory_bytes() >> 20);
    println!(
        "Ready in {ready_seconds:.1} s, with {memory_mib} MiB of states. It committed a payment after {paid_seconds:.1} s."
    );
    Ok(())
}
