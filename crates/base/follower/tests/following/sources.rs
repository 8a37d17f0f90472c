//! Which of 13 validators a feed subscribes to, while some are distant or stop.

use std::collections::{BTreeMap, BTreeSet};

use interlane_runtime::{Instant, Runtime};
use interlane_wire::base::{BaseStatus, GetBaseStatus};
use parking_lot::Mutex;

use super::*;

const VALIDATOR_COUNT: usize = 13;
const BLOCK_TIME: Duration = Duration::from_millis(50);

/// Validators that send log entry `n` at `n` block times, plus their own delay.
struct Validators {
    runtime: Runtime,
    started_at: Instant,
    delays: Mutex<[Duration; VALIDATOR_COUNT]>,
    /// The senders of each log entry.
    senders: Mutex<BTreeMap<u64, BTreeSet<usize>>>,
}

impl Validators {
    fn start(simulation: &Simulation) -> (Arc<Self>, BaseFeed) {
        let mut network = TestNetwork::new(1);
        network.validators.extend((100..).take(VALIDATOR_COUNT - 4).map(|byte| NodeKey::from_secret([byte; 32])));
        let ids = Vec::from_iter(network.validators.iter().map(NodeKey::id));
        let registry = &mut network.genesis.registry;
        registry.addresses.extend((0..).zip(&ids).map(|(index, &id)| (id, format!("base-{index}:1"))));
        (registry.chains[0].verifiers, registry.chains[0].threshold) = (ids.clone(), 5);
        network.genesis.validators = ids;
        let log = Arc::new(record_entries(&network, 1_100, |_| true));
        let runtime = simulation.runtime().clone();
        let validators =
            Arc::new(Self { started_at: runtime.now(), runtime, delays: Mutex::default(), senders: Mutex::default() });
        for (index, key) in network.validators.iter().enumerate() {
            let runtime = simulation.start_process(&format!("base-{index}"));
            let server = Network::from_genesis(&runtime, &network.genesis, Some(key.clone()));
            let (shared, entries) = (validators.clone(), log.clone());
            server.serve_calls(move |_, GetBaseStatus| {
                let (delay, now) = (shared.delays.lock()[index], shared.runtime.now());
                let is_committed =
                    |update: &&BaseUpdate| shared.get_commit_time(update.header.log_index) + delay <= now;
                let head = entries.iter().rfind(is_committed).unwrap_or(&entries[0]).header.clone();
                std::future::ready(Ok(BaseStatus { head, earliest_height: 0, is_ready: true }))
            });
            let (validators, log) = (validators.clone(), log.clone());
            server.serve_subscriptions(move |_, SubscribeBase { start_height, .. }, mut publisher| {
                let (validators, log) = (validators.clone(), log.clone());
                async move {
                    for update in log.iter().filter(|update| update.header.height >= start_height) {
                        let (log_index, delay) = (update.header.log_index, validators.delays.lock()[index]);
                        validators.runtime.sleep_until(validators.get_commit_time(log_index) + delay).await;
                        validators.senders.lock().entry(log_index).or_default().insert(index);
                        publisher.send(&BaseUpdate { is_head: true, ..update.clone() }).await;
                    }
                    std::future::pending().await
                }
            });
            server.listen(&format!("base-{index}:1")).unwrap();
        }
        let endpoint = Network::from_genesis(simulation.runtime(), &network.genesis, None);
        let client = BaseClient::new(&endpoint, &network.genesis).unwrap();
        let start = client.light_client().get_genesis_state(&ChainFilter::All);
        (validators, client.follow(start, ChainFilter::All, true))
    }

    fn get_commit_time(&self, log_index: u64) -> Instant {
        self.started_at + BLOCK_TIME * log_index as u32
    }

    /// Reads `feed` up to `last_index`, and returns the longest delay of an entry.
    async fn measure_max_delay(&self, feed: &mut BaseFeed, last_index: u64) -> Duration {
        let mut max_delay = Duration::ZERO;
        while feed.view().head().header.log_index < last_index {
            let log_index = feed.next().await.unwrap().block.header.log_index;
            max_delay = max_delay.max(self.runtime.now() - self.get_commit_time(log_index));
        }
        max_delay
    }

    fn count_copies(&self, log_indexes: std::ops::Range<u64>) -> usize {
        self.senders.lock().range(log_indexes).map(|(_, senders)| senders.len()).sum()
    }
}

#[test]
fn a_current_feed_has_few_sources_and_finds_the_nearest() {
    for seed in 0..3 {
        Simulation::run(seed, |simulation| async move {
            let (validators, mut feed) = Validators::start(&simulation);
            validators.delays.lock()[2..].fill(Duration::from_millis(40));
            validators.measure_max_delay(&mut feed, 900).await;
            let max_delay = validators.measure_max_delay(&mut feed, 1_100).await;
            assert!(max_delay < Duration::from_millis(5), "seed {seed}: {max_delay:?}");
            let copy_count = validators.count_copies(900..1_100);
            assert!((2 * 200 + 20..=2 * 200 + 80).contains(&copy_count), "seed {seed}: {copy_count} copies");
        });
    }
}

#[test]
fn a_feed_leaves_sources_that_all_stop_or_all_become_late() {
    for (seed, delay_ms, max_delay_ms) in [(0, 60_000, 420), (1, 60_000, 420), (2, 300, 320), (3, 300, 320)] {
        Simulation::run(seed, |simulation| async move {
            let (validators, mut feed) = Validators::start(&simulation);
            validators.measure_max_delay(&mut feed, 110).await;
            let sources = validators.senders.lock()[&109].clone();
            assert!(sources.len() <= 3);
            sources.iter().for_each(|&index| validators.delays.lock()[index] = Duration::from_millis(delay_ms));
            let max_delay = validators.measure_max_delay(&mut feed, 200).await;
            assert!((250..max_delay_ms).contains(&max_delay.as_millis()), "seed {seed}: {max_delay:?}");
            let max_delay = validators.measure_max_delay(&mut feed, 500).await;
            assert!(max_delay < Duration::from_millis(5), "seed {seed}: {max_delay:?}");
            assert!(validators.count_copies(300..500) <= 3 * 200);
        });
    }
}

#[test]
fn sources_that_delay_each_block_a_little_more_gain_less_than_a_second() {
    for seed in 0..3 {
        Simulation::run(seed, |simulation| async move {
            let (validators, mut feed) = Validators::start(&simulation);
            validators.measure_max_delay(&mut feed, 110).await;
            let (sources, mut max_delay) = (validators.senders.lock()[&109].clone(), Duration::ZERO);
            for log_index in 111..200 {
                sources.iter().for_each(|&index| validators.delays.lock()[index] += Duration::from_millis(200));
                max_delay = max_delay.max(validators.measure_max_delay(&mut feed, log_index).await);
            }
            assert!((400..820).contains(&max_delay.as_millis()), "seed {seed}: {max_delay:?}");
        });
    }
}

#[test]
fn a_pause_of_the_log_itself_adds_no_source() {
    for seed in 0..3 {
        Simulation::run(seed, |simulation| async move {
            let (validators, mut feed) = Validators::start(&simulation);
            validators.measure_max_delay(&mut feed, 110).await;
            validators.delays.lock().fill(Duration::from_secs(2));
            validators.measure_max_delay(&mut feed, 160).await;
            // f+1 sources would send five copies of each. The source of a new trial repeats four unfinalized blocks.
            let copy_count = validators.count_copies(115..130);
            assert!(copy_count <= 3 * 15 + 4, "seed {seed}: {copy_count} copies");
        });
    }
}
