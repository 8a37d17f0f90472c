//! The light client and the feed, against a recorded log with a reorg and validators that lie about it.

mod newer_rules;
mod retired_validators;
mod sources;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use interlane_follower::{BaseClient, BaseFeed, FeedError, LightClient};
use interlane_network::Network;
use interlane_primitives::*;
use interlane_runtime::simulation::Simulation;
use interlane_settlement::Settlement;
use interlane_settlement::testing::TestNetwork;
use interlane_wire::RequestError;
use interlane_wire::base::{
    BaseUpdate, ChainFilter, ChainUpdate, CompressedBaseUpdate, GetHeaders, SubscribeBase, SubscribeCompressedBase,
};
use interlane_wire::compression::CompressedField;
use interlane_wire::log::GetNewestFinalization;

/// The log entry that drops the three before it.
const REORG_INDEX: usize = 10;
const ENTRY_COUNT: usize = 20;

/// Returns the updates for log entries 1 to `ENTRY_COUNT`. Every third one has no certificate.
fn record_log(network: &TestNetwork) -> Vec<BaseUpdate> {
    record_entries(network, ENTRY_COUNT, |log_index| !log_index.is_multiple_of(3))
}

fn record_entries(network: &TestNetwork, entry_count: usize, has_certificate: fn(usize) -> bool) -> Vec<BaseUpdate> {
    let id = network.id();
    let certificates = CertificateVerifier::new(id, &network.genesis.validators);
    let signers = &network.validators[..get_quorum(network.validators.len())];
    let mut settlement = Settlement::from_genesis(&network.genesis).unwrap();
    let append_entry = |log_index: usize| {
        let request = FaultRequest { sequence: 1, fault: Fault::Reorg { depth: 3 } };
        let fault = (log_index == REORG_INDEX).then(|| network.fault_key.sign(id, request));
        let mut builder = settlement.begin_block(settlement.get_next_interval_ms(), fault, &id).unwrap();
        let items = vec![Item::Transaction(vec![log_index as u8].into())];
        builder.add_forced(ForcedBatch { chain: ChainId(42_001), gas: 1, items }).unwrap();
        let transition = builder.finish();
        settlement = transition.settlement;
        let prove_chain = |(index, inputs)| ChainUpdate { chain: settlement.prove_record(index).unwrap(), inputs };
        BaseUpdate {
            header: transition.block.header,
            certificate: has_certificate(log_index)
                .then(|| certificates.sign_certificate(signers, 1, settlement.head().hash)),
            chains: transition.inputs.into_iter().map(prove_chain).collect(),
            registry: None,
            is_head: log_index == entry_count,
        }
    };
    (1..=entry_count).map(append_entry).collect()
}

#[test]
fn f19_a_certified_header_is_final_only_if_a_certified_header_names_it() {
    let network = TestNetwork::new(1);
    let log = record_log(&network);
    let client = LightClient::new(&network.genesis).unwrap();
    let is_final = |log_indexes: &[usize], certified_index: usize| {
        let headers = log_indexes.iter().map(|index| log[index - 1].header.clone()).collect();
        let certificate = log[certified_index - 1].certificate.clone().unwrap_or_default();
        client.verify_finality(&FinalityProof { headers, certificate }).is_ok()
    };
    assert!(is_final(&[1, 5], 5));
    assert!(is_final(&[1, 2, 6, 7], 7));
    assert!(is_final(&[5, 9, 10], 10), "a dropped header still names a finalized block");
    assert!(!is_final(&[1, 5], 4) && !is_final(&[5], 5) && !is_final(&[4, 5], 5) && !is_final(&[], 5));
    for dropped in REORG_INDEX - 3..REORG_INDEX {
        for middle in 1..=ENTRY_COUNT {
            assert!(!is_final(&[dropped, middle], middle));
            assert!((1..=ENTRY_COUNT).all(|last| !is_final(&[dropped, middle, last], last)));
        }
    }
}

/// Starts validators that each send their list of updates, validator 0 first, or refuse with `Pruned`.
fn start_feed(simulation: &Simulation, network: &TestNetwork, logs: [Option<Vec<BaseUpdate>>; 4]) -> BaseFeed {
    for (index, log) in logs.into_iter().enumerate() {
        let runtime = simulation.start_process(&format!("base-{index}"));
        let server = Network::from_genesis(&runtime, &network.genesis, Some(network.validators[index].clone()));
        let log = log.map(Arc::new);
        server.serve_subscriptions(move |_, _: SubscribeBase, mut publisher| {
            let (runtime, log) = (runtime.clone(), log.clone());
            async move {
                runtime.sleep(Duration::from_millis(100 * index as u64)).await;
                for update in log.ok_or(RequestError::Pruned("height 1".into()))?.iter() {
                    publisher.send(update).await;
                }
                std::future::pending().await
            }
        });
        server.listen(&format!("base-{index}:1")).unwrap();
    }
    let endpoint = Network::from_genesis(simulation.runtime(), &network.genesis, None);
    let client = BaseClient::new(&endpoint, &network.genesis).unwrap();
    client.follow(client.light_client().get_genesis_state(&ChainFilter::All), ChainFilter::All, true)
}

#[test]
fn a_feed_finalizes_the_true_chain_whatever_one_validator_sends() {
    let lies: [fn(&mut BaseUpdate); 7] = [
        |_| {},
        |update| update.chains.clear(),
        |update| update.chains[0].inputs.clear(),
        |update| update.chains[0].inputs[0].timestamp_ms += 1,
        |update| update.chains[0].chain.record.commitment.outbox_root = Hash::repeat_byte(1),
        |update| update.header.timestamp_ms += u64::from(update.certificate.is_none()),
        |update| update.certificate = None,
    ];
    for (seed, lie) in (0..28).zip(lies.into_iter().cycle()) {
        Simulation::run(seed, |simulation| async move {
            let network = TestNetwork::new(1);
            let log = record_log(&network);
            let mut altered = log.clone();
            altered.iter_mut().for_each(lie);
            let mut feed =
                start_feed(&simulation, &network, [altered, log.clone(), log.clone(), log.clone()].map(Some));
            let mut finalized = Vec::new();
            while feed.view().head().header.log_index < ENTRY_COUNT as u64 {
                assert!(!feed.has_caught_up());
                let event = feed.next().await.unwrap();
                finalized.extend(event.finalized.iter().map(|block| (block.header.clone(), block.chains.clone())));
            }
            let canonical = log[..REORG_INDEX - 4].iter().chain(&log[REORG_INDEX - 1..ENTRY_COUNT - 4]);
            assert_eq!(
                finalized,
                canonical.map(|update| (update.header.clone(), update.chains.clone())).collect::<Vec<_>>()
            );
            assert!(simulation.runtime().timeout(Duration::from_secs(5), feed.next()).await.is_err());
            assert!(feed.has_caught_up());
        });
    }
}

#[test]
fn a_feed_reads_a_long_run_without_certificates_whatever_one_validator_sends() {
    for seed in 0..4 {
        Simulation::run(seed, |simulation| async move {
            let network = TestNetwork::new(1);
            let log = record_entries(&network, 3000, |log_index| !(15..2990).contains(&log_index));
            let mut altered = log.clone();
            altered[2000].header.timestamp_ms += 1;
            let mut feed = start_feed(&simulation, &network, [Some(altered), None, None, Some(log.clone())]);
            for expected in &log {
                let event = simulation.runtime().timeout(Duration::from_secs(60), feed.next()).await;
                assert_eq!(event.unwrap().unwrap().block.header, expected.header);
            }
        });
    }
}

#[test]
fn a_feed_reports_pruning_only_when_no_validator_has_the_blocks() {
    for (seed, has_archive) in (0..8).zip([true, false].into_iter().cycle()) {
        Simulation::run(seed, |simulation| async move {
            let network = TestNetwork::new(1);
            let mut feed =
                start_feed(&simulation, &network, [None, None, None, has_archive.then(|| record_log(&network))]);
            let expected = if has_archive { Ok(1) } else { Err(FeedError::Pruned { height: 1 }) };
            assert_eq!(feed.next().await.map(|event| event.block.header.height), expected);
        });
    }
}

#[test]
fn a_feed_fails_only_if_a_correct_validator_contradicts_its_view() {
    for (seed, contradicting_count) in (0..12).zip([1, 2, 4].into_iter().cycle()) {
        Simulation::run(seed, |simulation| async move {
            let network = TestNetwork::new(1);
            let mut log = record_log(&network);
            // A certified block that is not the parent of its successor stands in for a corrupt view.
            log[0].header.timestamp_ms += 1;
            let hash = log[0].header.compute_hash();
            let certificates = CertificateVerifier::new(network.id(), &network.genesis.validators);
            log[0].certificate = Some(certificates.sign_certificate(&network.validators, 1, hash));
            let lengths = [0, 1, 2, 3].map(|index| if index < contradicting_count { ENTRY_COUNT } else { 1 });
            let mut feed = start_feed(&simulation, &network, lengths.map(|length| Some(log[..length].to_vec())));
            assert_eq!(feed.next().await.unwrap().block.hash, hash);
            let result = simulation.runtime().timeout(Duration::from_secs(10), feed.next()).await;
            let expected = (contradicting_count > 1).then_some(FeedError::Diverged { height: 1, hash });
            assert_eq!(result.ok().map(Result::unwrap_err), expected);
        });
    }
}

#[test]
fn a_validator_that_is_overtaken_after_an_uncertified_block_keeps_its_subscription() {
    Simulation::run(1, |simulation| async move {
        let network = TestNetwork::new(1);
        let (log, subscription_count) = (Arc::new(record_log(&network)), Arc::new(AtomicUsize::new(0)));
        for (index, key) in network.validators.iter().enumerate() {
            let runtime = simulation.start_process(&format!("base-{index}"));
            let server = Network::from_genesis(&runtime, &network.genesis, Some(key.clone()));
            let (log, subscription_count) = (log.clone(), subscription_count.clone());
            server.serve_subscriptions(move |_, _: SubscribeBase, mut publisher| {
                let is_first = subscription_count.fetch_add(1, Ordering::Relaxed) == 0;
                let parts = if is_first { vec![(0, 0..3), (200, 3..8)] } else { vec![(100, 0..5)] };
                let (runtime, log) = (runtime.clone(), log.clone());
                async move {
                    for (delay_ms, range) in parts {
                        runtime.sleep(Duration::from_millis(delay_ms)).await;
                        for update in &log[range] {
                            publisher.send(update).await;
                        }
                    }
                    std::future::pending().await
                }
            });
            server.listen(&format!("base-{index}:1")).unwrap();
        }
        let endpoint = Network::from_genesis(simulation.runtime(), &network.genesis, None);
        let client = BaseClient::new(&endpoint, &network.genesis).unwrap();
        let mut feed =
            client.follow(client.light_client().get_genesis_state(&ChainFilter::All), ChainFilter::All, true);
        for height in 1..=8 {
            let event = simulation.runtime().timeout(Duration::from_secs(60), feed.next()).await;
            assert!(subscription_count.load(Ordering::Relaxed) <= 2, "a source was replaced at height {height}");
            assert_eq!(event.unwrap().unwrap().block.header.height, height);
        }
    });
}

#[test]
fn a_feed_decompresses_neither_old_updates_nor_those_that_no_certificate_covers() {
    Simulation::run(1, |simulation| async move {
        let network = TestNetwork::new(1);
        let log = record_log(&network);
        let mut feed = start_feed(&simulation, &network, [None, None, None, None]);
        let server = Network::from_genesis(
            &simulation.start_process("base-0"),
            &network.genesis,
            Some(network.validators[0].clone()),
        );
        let genuine: CompressedBaseUpdate = codec::decode(&codec::encode(&log[0])).unwrap();
        // Any attempt to decompress these ends the subscription.
        let [old, invented] = [0, 1].map(|log_index| CompressedBaseUpdate {
            header: Header { log_index, timestamp_ms: 1, ..genuine.header.clone() },
            certificate: None,
            chains: CompressedField(vec![0xff]),
            ..genuine.clone()
        });
        server.serve_subscriptions(move |_, _: SubscribeCompressedBase, mut publisher| {
            let updates = [old.clone(), invented.clone(), genuine.clone()];
            async move {
                for update in &updates {
                    publisher.send(update).await;
                }
                std::future::pending().await
            }
        });
        server.listen("base-0:1").unwrap();
        let event = simulation.runtime().timeout(Duration::from_secs(5), feed.next()).await.unwrap().unwrap();
        assert_eq!(event.block.header, log[0].header);
    });
}

#[test]
fn a_follower_tells_anyone_of_its_newest_certificate_also_after_a_power_loss() {
    Simulation::run(1, |simulation| async move {
        let network = TestNetwork::new(1);
        let log = record_log(&network);
        drop(start_feed(&simulation, &network, [(); 4].map(|()| Some(log.clone()))));
        let key = &network.sequencers[0];
        // A feed that replays older blocks does not replace the stored certificate.
        for (block_count, expected_index) in [(3, 1), (0, 1), (5, 4), (1, 4), (0, 4)] {
            let endpoint =
                Network::from_genesis(&simulation.start_process("follower"), &network.genesis, Some(key.clone()));
            let caller = Network::from_genesis(simulation.runtime(), &network.genesis, None);
            caller.set_address(key.id(), &endpoint.listen("follower:1").unwrap());
            let client = BaseClient::new(&endpoint, &network.genesis).unwrap();
            let mut feed =
                client.follow(client.light_client().get_genesis_state(&ChainFilter::All), ChainFilter::All, true);
            for _ in 0..block_count {
                feed.next().await.unwrap();
            }
            let BaseUpdate { header, certificate, .. } = log[expected_index].clone();
            let actual = caller.call(key.id(), &GetNewestFinalization, Duration::from_secs(1)).await;
            assert_eq!(actual, Ok(Some((header.compute_hash(), certificate.unwrap()))));
            simulation.sleep(Duration::from_secs(2)).await;
            simulation.cut_power("follower");
        }
    });
}

#[test]
fn updates_and_answers_that_take_longer_than_their_timeouts_arrive_over_a_narrow_link() {
    Simulation::run(1, |simulation| async move {
        let network = TestNetwork::new(1);
        let mut log = record_log(&network);
        // A follower ignores a registry that the header does not change.
        let mut registry = network.genesis.registry.clone();
        registry.addresses.insert(NodeId::default(), "x".repeat(2 << 20));
        log[0].registry = Some(Arc::new(registry));
        let mut feed = start_feed(&simulation, &network, [Some(log.clone()), None, None, None]);
        simulation.set_bandwidth("base-0", Some(2_000_000));
        let (runtime, timeout) = (simulation.runtime(), Duration::from_secs(60));
        let start = runtime.now();
        assert_eq!(runtime.timeout(timeout, feed.next()).await.unwrap().unwrap().block.header, log[0].header);
        assert!(runtime.now() - start > Duration::from_secs(8));
        drop(feed);

        let key = Some(network.validators[0].clone());
        let server = Network::from_genesis(&simulation.start_process("base-0"), &network.genesis, key);
        let headers = vec![log[0].header.clone(); (2 << 20) / codec::get_encoded_length(&log[0].header)];
        server.serve_calls(move |_, _: GetHeaders| std::future::ready(Ok(headers.clone())));
        server.listen("base-0:1").unwrap();
        let client =
            BaseClient::new(&Network::from_genesis(runtime, &network.genesis, None), &network.genesis).unwrap();
        let (request, start) = (GetHeaders { last: log[0].header.compute_ref(), count: 1 }, runtime.now());
        (1..4).for_each(|index| simulation.set_isolated(&format!("base-{index}"), true));
        client.fetch(&request, Ok).await.unwrap();
        assert!(runtime.now() - start > Duration::from_secs(8));
    });
}
