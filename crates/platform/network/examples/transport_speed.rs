//! Measures round trips and bulk throughput over loopback TCP, alone and on one shared connection.
//!
//! `cargo run --release -p interlane-network --example transport_speed`

use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, stream};
use interlane_network::{Encoded, Network};
use interlane_primitives::{NetworkId, NodeId, NodeKey};
use interlane_runtime::Runtime;
use interlane_wire::{Method, define_methods};

const TIMEOUT: Duration = Duration::from_secs(60);
const BULK_BYTES: usize = 4 << 20;
const CONCURRENT_BULK_CALLS: usize = 4;

#[derive(BorshSerialize, BorshDeserialize)]
struct Bulk(Vec<u8>);
#[derive(BorshSerialize, BorshDeserialize)]
struct Control(Vec<u8>);

define_methods! {
    1: Bulk => (),
    2: Control => (),
}

async fn send_bulk_calls(client: Network, peer: NodeId, call_count: usize) {
    let request = Encoded::new(&Bulk(vec![7; BULK_BYTES]));
    let calls = stream::iter(0..call_count).map(|_| client.call_encoded(peer, &request, TIMEOUT));
    calls.buffered(CONCURRENT_BULK_CALLS).map(Result::unwrap).count().await;
}

async fn print_round_trips(label: &str, client: &Network, peer: NodeId, request: impl Method<Response = ()>) {
    let mut durations = Vec::new();
    for _ in 0..300 {
        let start = Instant::now();
        client.call(peer, &request, TIMEOUT).await.unwrap();
        durations.push(start.elapsed());
    }
    durations.sort();
    println!("{label}: p50 {:.2?}, p99 {:.2?}", durations[149], durations[296]);
}

#[tokio::main(worker_threads = 4)]
async fn main() -> std::io::Result<()> {
    let runtime = Runtime::without_storage();
    let [client, server] =
        [1, 2].map(|byte| Network::new(&runtime, NetworkId::default(), NodeKey::from_secret([byte; 32])));
    let peer = server.node_id();
    server.serve_notifications(|_, _: Bulk| {});
    server.serve_notifications(|_, _: Control| {});
    client.set_address(peer, &server.listen("127.0.0.1:0")?);

    print_round_trips("idle connection", &client, peer, Control(vec![0; 200])).await;
    let start = Instant::now();
    send_bulk_calls(client.clone(), peer, 256).await;
    println!("bulk throughput: {:.0} MB/s", (256 * BULK_BYTES) as f64 / 1e6 / start.elapsed().as_secs_f64());
    let _bulk_task = runtime.spawn(send_bulk_calls(client.clone(), peer, usize::MAX)).abort_on_drop();
    print_round_trips("beside bulk calls, in its own queue", &client, peer, Control(vec![0; 200])).await;
    print_round_trips("behind bulk calls, in their queue", &client, peer, Bulk(vec![0; 200])).await;
    Ok(())
}
