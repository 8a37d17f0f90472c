//! Calls, notifications and subscriptions, in simulation and over loopback TCP.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use interlane_network::{Direction, MAX_REQUEST_BYTES, Network, NetworkError};
use interlane_primitives::{Hash, NetworkId, NodeId, NodeKey};
use interlane_runtime::{
    Runtime,
    simulation::{LinkConfig, Simulation},
};
use interlane_wire::{
    RequestError, define_methods,
    storage::{GetBatches, MAX_REQUESTED_BATCHES},
};
use parking_lot::Mutex;

const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(BorshSerialize, BorshDeserialize)]
struct Echo(Vec<u8>);
#[derive(BorshSerialize, BorshDeserialize)]
struct Record(u64);
#[derive(BorshSerialize, BorshDeserialize)]
struct Count {
    item_count: u64,
    padding_bytes: usize,
}

/// Has the id and the encoding of `Echo`.
#[derive(BorshSerialize, BorshDeserialize)]
struct EchoNotification(Vec<u8>);

define_methods! {
    1: EchoNotification => (),
    1: Echo => Vec<u8>,
    2: Record => (),
    3: Count => (u64, Vec<u8>),
}

#[test]
fn a_call_that_is_sent_as_a_notification_is_not_handled() {
    Simulation::run(1, |simulation| async move {
        let server = start_server(&simulation.start_process("server"), "server:1");
        let client = Network::new(simulation.runtime(), NetworkId::default(), NodeKey::from_secret([2; 32]));
        let peer = server.network.node_id();
        client.set_address(peer, &server.address);
        client.notify(peer, &EchoNotification(vec![0; 3]));
        client.call(peer, &Echo(vec![0; 5]), TIMEOUT).await.unwrap();
        assert_eq!(*server.arrivals.lock(), [5]);
    });
}

struct Server {
    network: Network,
    address: String,
    /// The values of `Record` and the lengths of `Echo`, in arrival order.
    arrivals: Arc<Mutex<Vec<u64>>>,
    /// Each running subscription handler holds one reference.
    published_count: Arc<AtomicU64>,
}

fn start_server(runtime: &Runtime, address: &str) -> Server {
    let network = Network::new(runtime, NetworkId::default(), NodeKey::from_secret([1; 32]));
    let server = Server {
        address: network.listen(address).unwrap(),
        network,
        arrivals: Arc::default(),
        published_count: Arc::default(),
    };
    let arrivals = server.arrivals.clone();
    server.network.serve_calls(move |_, Echo(bytes)| {
        arrivals.lock().push(bytes.len() as u64);
        async { if bytes.is_empty() { Err(RequestError::Invalid("empty".into())) } else { Ok(bytes) } }
    });
    let arrivals = server.arrivals.clone();
    server.network.serve_notifications(move |_, Record(value)| arrivals.lock().push(value));
    let published_count = server.published_count.clone();
    server.network.serve_subscriptions(move |_, request: Count, mut publisher| {
        let published_count = published_count.clone();
        async move {
            for index in 0..request.item_count {
                publisher.send(&(index, vec![0; request.padding_bytes])).await;
                published_count.fetch_add(1, SeqCst);
            }
            Ok(())
        }
    });
    server
}

fn create_client(runtime: &Runtime, server: &Server) -> (Network, NodeId) {
    let client = Network::new(runtime, NetworkId::default(), NodeKey::from_secret([2; 32]));
    client.set_address(server.network.node_id(), &server.address);
    (client, server.network.node_id())
}

fn run_pair<F: Future>(seed: u64, test: impl FnOnce(Simulation, Server, Network, NodeId) -> F) -> F::Output {
    Simulation::run(seed, |simulation| {
        let server = start_server(&simulation.start_process("server"), "server:1");
        let (client, peer) = create_client(simulation.runtime(), &server);
        test(simulation, server, client, peer)
    })
}

#[tokio::test]
async fn exchanges_large_and_small_messages_over_tcp() {
    let runtime = Runtime::without_storage();
    let mut server = start_server(&runtime, "127.0.0.1:0");
    server.address = server.address.replace("127.0.0.1", "localhost");
    let (client, peer) = create_client(&runtime, &server);
    for length in [1, 65_532, 65_533, 5_000_000] {
        let bytes: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
        assert_eq!(client.call(peer, &Echo(bytes.clone()), TIMEOUT).await, Ok(bytes));
    }
    assert_eq!(client.call(peer, &Echo(vec![]), TIMEOUT).await, Err(RequestError::Invalid("empty".into()).into()));
}

#[test]
fn keeps_request_order_on_a_lossy_link_and_replays_from_the_seed() {
    let run = |seed| {
        run_pair(seed, async |simulation, server, client, peer| {
            simulation.set_default_link(LinkConfig { loss_ratio: 0.1, ..LinkConfig::default() });
            for value in 0..200 {
                client.notify(peer, &Record(value));
                simulation.sleep(Duration::from_millis(3)).await;
            }
            client.call(peer, &Record(200), TIMEOUT).await.unwrap();
            assert_eq!(*server.arrivals.lock(), Vec::from_iter(0..=200));
            simulation.get_schedule_hash()
        })
    };
    assert_eq!(run(1), run(1));
    assert_ne!(run(1), run(2));
}

#[test]
fn small_message_overtakes_a_bulk_transfer() {
    run_pair(3, async |_, server, client, peer| {
        let bulk_call = client.call(peer, &Echo(vec![1; 4_000_000]), TIMEOUT);
        client.notify(peer, &Record(7));
        bulk_call.await.unwrap();
        assert_eq!(*server.arrivals.lock(), [7, 4_000_000]);
    });
}

#[test]
fn unread_subscription_pauses_only_its_publisher() {
    run_pair(4, async |simulation, server, client, peer| {
        let request = Count { item_count: 40, padding_bytes: 1 << 20 };
        let mut unread = client.subscribe(peer, &request);
        simulation.sleep(Duration::from_secs(10)).await;
        assert_eq!(server.published_count.load(SeqCst), 8);
        for subscription in [&mut client.subscribe(peer, &request), &mut unread] {
            for expected in 0..40 {
                assert_eq!(subscription.next().await.unwrap().0, expected);
            }
            assert_eq!(subscription.next().await, Err(NetworkError::Ended));
        }
    });
}

#[test]
fn dropping_a_subscription_stops_its_handler() {
    run_pair(5, async |simulation, server, client, peer| {
        let idle_count = Arc::strong_count(&server.published_count);
        let mut subscription = client.subscribe(peer, &Count { item_count: u64::MAX, padding_bytes: 1 << 20 });
        subscription.next().await.unwrap();
        assert_eq!(Arc::strong_count(&server.published_count), idle_count + 1);
        drop(subscription);
        simulation.wait_until(TIMEOUT, || Arc::strong_count(&server.published_count) == idle_count).await;
    });
}

#[test]
fn reconnects_after_a_restart_and_paces_retries() {
    run_pair(6, async |simulation, _, client, peer| {
        client.call(peer, &Record(0), TIMEOUT).await.unwrap();
        simulation.kill_process("server");
        let start = simulation.runtime().now();
        for _ in 0..50 {
            assert!(matches!(client.call(peer, &Record(1), TIMEOUT).await, Err(NetworkError::Disconnected { .. })));
        }
        assert!(simulation.runtime().now() - start > Duration::from_secs(1));
        let server = start_server(&simulation.start_process("server"), "server:1");
        client.call(peer, &Record(2), TIMEOUT).await.unwrap();
        assert_eq!(*server.arrivals.lock(), [2]);
    });
}

#[test]
fn detects_a_one_way_partition_in_either_direction() {
    for (source, destination) in [("driver", "server"), ("server", "driver")] {
        run_pair(7, async |simulation, _, client, peer| {
            client.call(peer, &Record(0), TIMEOUT).await.unwrap();
            simulation.set_link_blocked(source, destination, true);
            assert!(matches!(client.call(peer, &Record(1), TIMEOUT).await, Err(NetworkError::Disconnected { .. })));
            simulation.heal_partitions();
            assert_eq!(client.call(peer, &Record(2), TIMEOUT).await, Ok(()));
        });
    }
}

#[test]
fn connects_despite_clock_skew_but_not_to_another_key_or_network() {
    run_pair(8, async |simulation, server, client, peer| {
        let other_id = NodeKey::from_secret([3; 32]).id();
        client.set_address(other_id, &server.address);
        let foreign_client = Network::new(simulation.runtime(), NetworkId(Hash::repeat_byte(1)), client.key().clone());
        foreign_client.set_address(peer, &server.address);
        for call in [client.call(other_id, &Record(0), TIMEOUT), foreign_client.call(peer, &Record(1), TIMEOUT)] {
            assert!(call.await.unwrap_err().to_string().contains("handshake failed"));
        }
        simulation.runtime().set_clock_offset_ms(-86_400_000);
        client.call(peer, &Record(2), TIMEOUT).await.unwrap();
        assert_eq!(*server.arrivals.lock(), [2]);
    });
}

#[test]
fn refuses_bad_requests_and_keeps_the_connection() {
    #[derive(BorshSerialize, BorshDeserialize)]
    struct TruncatedRecord(u8);
    #[derive(BorshSerialize, BorshDeserialize)]
    struct Unknown;
    define_methods! {
        2: TruncatedRecord => (),
        9: Unknown => (),
    }
    run_pair(9, async |_, _, client, peer| {
        let mut subscription = client.subscribe(peer, &Count { item_count: 12, padding_bytes: 1 << 20 });
        assert!(matches!(
            client.call(peer, &TruncatedRecord(0), TIMEOUT).await,
            Err(NetworkError::Refused(RequestError::Invalid(_)))
        ));
        assert!(matches!(
            client.call(peer, &Unknown, TIMEOUT).await,
            Err(NetworkError::Refused(RequestError::Unavailable(_)))
        ));
        assert!(matches!(
            client.call(peer, &Echo(vec![0; MAX_REQUEST_BYTES]), TIMEOUT).await,
            Err(NetworkError::TooLarge { .. })
        ));
        let results = join_all((0..5).map(|_| client.call(peer, &Echo(vec![0; 8 << 20]), TIMEOUT))).await;
        assert!(results[0].is_ok() && matches!(results[4], Err(NetworkError::QueueFull { .. })));
        for expected in 0..12 {
            assert_eq!(subscription.next().await.unwrap().0, expected);
        }
    });
}

#[test]
fn anonymous_peers_cannot_exhaust_a_registered_peers_quota() {
    run_pair(10, async |simulation, server, client, peer| {
        server.network.serve_calls(|_, _: Echo| std::future::pending());
        let _calls: Vec<_> = (0..4096).map(|_| client.call(peer, &Echo(vec![]), TIMEOUT)).collect();
        assert!(matches!(
            client.call(peer, &Echo(vec![]), TIMEOUT).await,
            Err(NetworkError::Refused(RequestError::Unavailable(_)))
        ));
        let registered = Network::new(simulation.runtime(), NetworkId::default(), NodeKey::from_secret([3; 32]));
        registered.set_address(peer, &server.address);
        server.network.set_address(registered.node_id(), "registered:1");
        assert_eq!(registered.call(peer, &Record(0), TIMEOUT).await, Ok(()));
    });
}

#[test]
fn one_anonymous_host_cannot_exclude_another() {
    run_pair(12, async |simulation, server, client, peer| {
        server.network.serve_calls(|_, _: Echo| std::future::pending());
        let _calls: Vec<_> = (0..4096).map(|_| client.call(peer, &Echo(vec![]), TIMEOUT)).collect();
        assert!(matches!(client.call(peer, &Echo(vec![]), TIMEOUT).await, Err(NetworkError::Refused(_))));
        let clients: Vec<_> = (0..300).map(|_| create_client(simulation.runtime(), &server).0).collect();
        let results = join_all(clients.iter().map(|client| client.call(peer, &Record(0), TIMEOUT))).await;
        assert_eq!(results.iter().flatten().count(), 255);

        let (other_client, _) = create_client(&simulation.start_process("other"), &server);
        assert_eq!(other_client.call(peer, &Record(0), TIMEOUT).await, Ok(()));
    });
}

#[test]
fn many_anonymous_hosts_cannot_keep_every_connection() {
    run_pair(14, async |simulation, server, client, peer| {
        for index in 0..256 {
            let runtime = simulation.start_process(&format!("host-{index}"));
            let (holder, _) = create_client(&runtime, &server);
            runtime.clone().spawn(async move {
                loop {
                    holder.call(peer, &Record(0), TIMEOUT).await.ok();
                    runtime.sleep(Duration::from_millis(500)).await;
                }
            });
        }
        simulation.sleep(Duration::from_secs(2)).await;
        let mut subscription = client.subscribe(peer, &Count { item_count: 40, padding_bytes: 1 << 20 });
        for expected in 0..40 {
            assert_eq!(subscription.next().await.unwrap().0, expected);
            simulation.sleep(Duration::from_millis(500)).await;
        }
    });
}

#[test]
fn a_call_outlasts_its_idle_timeout_while_its_response_arrives() {
    run_pair(15, async |simulation, server, client, peer| {
        let idle_timeout = Duration::from_secs(1);
        server.network.serve_calls(|_, _: Echo| async { Ok(vec![1; 5 << 20]) });
        simulation.set_bandwidth("server", Some(4_000_000));
        assert_eq!(client.call_with_idle_timeout(peer, &Echo(vec![]), idle_timeout).await.unwrap().len(), 5 << 20);
        server.network.serve_calls(|_, _: Echo| std::future::pending());
        let start = simulation.runtime().now();
        client.call_with_idle_timeout(peer, &Echo(vec![]), idle_timeout).await.unwrap_err();
        assert!(simulation.runtime().now() - start < 2 * idle_timeout);
    });
}

#[test]
fn a_running_request_counts_by_its_size() {
    run_pair(13, async |_, server, client, peer| {
        server.network.serve_calls(|_, _: Echo| std::future::pending());
        let _calls: Vec<_> = (0..4000).map(|_| client.call(peer, &Echo(vec![]), TIMEOUT)).collect();
        let result = client.call(peer, &Echo(vec![0; 15 << 20]), TIMEOUT).await;
        assert!(matches!(result, Err(NetworkError::Refused(RequestError::Unavailable(_)))), "{result:?}");
        assert_eq!(client.call(peer, &Record(0), TIMEOUT).await, Ok(()));
    });
}

#[test]
fn interceptors_alter_and_drop_messages() {
    run_pair(11, async |_, server, client, peer| {
        client.intercept_requests(Direction::Outgoing, |_, Echo(bytes)| Some(Echo(bytes.repeat(2))));
        server.network.intercept_responses::<Echo>(Direction::Outgoing, |_, bytes| Some(bytes.repeat(3)));
        assert_eq!(client.call(peer, &Echo(vec![1]), TIMEOUT).await, Ok(vec![1; 6]));
        server.network.intercept_requests(Direction::Incoming, |_, _: Record| None);
        assert!(matches!(client.call(peer, &Record(0), TIMEOUT).await, Err(NetworkError::TimedOut(_))));
        client.intercept_responses::<Count>(Direction::Incoming, |_, item| (item.0 == 2).then_some(item));
        assert_eq!(client.subscribe(peer, &Count { item_count: 3, padding_bytes: 0 }).next().await, Ok((2, vec![])));
    });
}

#[test]
fn refuses_a_response_list_above_the_maximum_length() {
    run_pair(1, async |_, server, client, peer| {
        server.network.serve_calls(|_, GetBatches(digests)| async move { Ok(vec![None; digests.len()]) });
        let fetch_batches = |count| client.call(peer, &GetBatches(vec![Hash::ZERO; count]), TIMEOUT);
        assert_eq!(fetch_batches(MAX_REQUESTED_BATCHES).await, Ok(vec![None; MAX_REQUESTED_BATCHES]));
        assert!(matches!(fetch_batches(MAX_REQUESTED_BATCHES + 1).await, Err(NetworkError::Malformed { .. })));
    });
}

#[test]
fn the_nearest_peers_come_first_and_the_others_keep_their_order() {
    Simulation::run(1, |simulation| async move {
        let client = Network::new(simulation.runtime(), NetworkId::default(), NodeKey::from_secret([0; 32]));
        let start_peer = |(index, latency_ms): (u8, u64)| {
            let (host, key) = (format!("peer-{index}"), NodeKey::from_secret([index; 32]));
            let link = LinkConfig { latency: Duration::from_millis(latency_ms), ..LinkConfig::default() };
            simulation.set_link(&host, "driver", link);
            client.set_address(key.id(), &host);
            Network::new(&simulation.start_process(&host), NetworkId::default(), key.clone()).listen(&host).unwrap();
            key.id()
        };
        let peers = Vec::from_iter((1..).zip([140, 80, 12, 1]).map(start_peer));
        let sort_peers = async || {
            let mut sorted = Vec::new();
            for _ in 0..20 {
                sorted = peers.clone();
                client.sort_nearest_first(&mut sorted);
                simulation.sleep(Duration::from_millis(500)).await;
            }
            sorted
        };
        assert_eq!(sort_peers().await, [2, 3, 0, 1].map(|index| peers[index]));
        simulation.kill_process("peer-3");
        simulation.set_link("peer-1", "driver", LinkConfig::default());
        assert_eq!(sort_peers().await, [0, 2, 3, 1].map(|index| peers[index]));
    });
}
