//! The proxies on real sockets. A slow machine only adds delay, so the tests state lower bounds.

use std::time::{Duration, Instant};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::*;
use crate::load::source_address::connect_from;

const SOURCE_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 1, 2, 3);

/// Returns the proxies, and both ends of a connection through one of them.
async fn connect_through_proxy(rtt_ms: f64, jitter_ms: f64) -> (Links, TcpStream, TcpStream) {
    let (links, listener) =
        (Links::new(NetworkConditions::default()).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let delay = LinkDelay { rtt_ms, jitter_ms };
    let proxy = links.start_proxy(listener.local_addr().unwrap(), delay, links.peer_bytes.clone()).unwrap();
    let client = connect_from(SOURCE_ADDRESS, proxy).await.unwrap();
    (links, client, listener.accept().await.unwrap().0)
}

#[tokio::test]
async fn each_direction_takes_half_of_the_round_trip_and_keeps_the_source_address() {
    let (_links, client, server) = connect_through_proxy(100.0, 0.0).await;
    assert_eq!(server.peer_addr().unwrap().ip(), SOURCE_ADDRESS);
    let (mut sender, mut receiver) = (client, server);
    for value in [1, 2] {
        let start = Instant::now();
        sender.write_u8(value).await.unwrap();
        assert_eq!(receiver.read_u8().await.unwrap(), value);
        assert!(start.elapsed() >= Duration::from_millis(50), "{:?}", start.elapsed());
        std::mem::swap(&mut sender, &mut receiver);
    }
}

#[tokio::test]
async fn jitter_keeps_the_order_and_bytes_in_flight_outlive_their_sender() {
    let (links, mut client, mut server) = connect_through_proxy(10.0, 80.0).await;
    let expected = Vec::from_iter((0..200_000_u32).flat_map(u32::to_le_bytes));
    for chunk in expected.chunks(8000) {
        client.write_all(chunk).await.unwrap();
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    drop(client);
    let mut actual = Vec::new();
    server.read_to_end(&mut actual).await.unwrap();
    assert!(actual == expected, "received {} of {} bytes, or another order", actual.len(), expected.len());
    assert_eq!(links.peer_bytes.load(Ordering::Relaxed), expected.len() as u64);
}

#[tokio::test]
async fn sender_fills_the_link_without_waiting_for_the_delay() {
    // Nothing arrives during the test, so a proxy that waited for each read's delay would block the write.
    let (links, listener) =
        (Links::new(NetworkConditions::default()).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (address, delay) = (listener.local_addr().unwrap(), LinkDelay { rtt_ms: 1e9, jitter_ms: 0.0 });
    let proxy = Proxy { target: address, delay, cuts: links.subscribe_cuts(), forwarded_bytes: Arc::default() };
    let mut sender = TcpStream::connect(address).await.unwrap();
    let mut stream = listener.accept().await.unwrap().0;
    let ((reader, writer), bytes) = (stream.split(), vec![0; 100 << 20]);
    tokio::select! {
        result = proxy.forward_bytes(reader, writer, interlane_runtime::TransferDirection::Send) => panic!("{result:?}"),
        result = tokio::time::timeout(Duration::from_secs(60), sender.write_all(&bytes)) => result.unwrap().unwrap(),
    }
}

#[tokio::test]
async fn partition_blocks_the_sender_and_loses_nothing() {
    let (links, mut client, mut server) = connect_through_proxy(2.0, 0.0).await;
    links.cuts.send_replace(vec![Cut::new(vec![server.local_addr().unwrap().to_string()], false, None)]);
    let (chunk, mut sent_count) = (vec![0; 64 << 10], 0);
    while let Ok(result) = tokio::time::timeout(Duration::from_millis(300), client.write(&chunk)).await {
        sent_count += result.unwrap();
        assert!(sent_count < 100 << 20, "the sender has no backpressure");
    }
    assert_eq!(links.peer_bytes.load(Ordering::Relaxed), 0);

    links.cuts.send_replace(Vec::new());
    drop(client);
    assert_eq!(server.read_to_end(&mut Vec::new()).await.unwrap(), sent_count);
}

#[test]
fn links_count_as_applied_only_with_traffic_and_the_stated_round_trips() {
    let delay = LinkDelay { rtt_ms: 80.0, jitter_ms: 2.0 };
    for (samples_ms, peer_bytes, expected) in [
        (vec![83.0], 1, true),
        (vec![83.0], 0, false),
        (vec![79.0], 1, false),
        (vec![90.0], 1, false),
        (vec![], 1, false),
    ] {
        let round_trips = vec![RoundTrip::new([0, 1], delay, samples_ms)];
        assert_eq!(LinkReport { round_trips, peer_bytes, client_bytes: 0 }.is_applied(), expected);
    }
}
