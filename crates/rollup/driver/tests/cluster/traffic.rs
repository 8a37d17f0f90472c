//! Relayers and a steady stream of cross-rollup payments, for the tests of ordering and relaying.
//!
//! Durations are in simulated time, so they do not depend on the machine.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use interlane_network::{Direction, Network};
use interlane_primitives::Header;
use interlane_relayer::{Config, Handle};
use interlane_wire::Method;

use crate::harness::{Cluster, DESTINATION, SOURCE, TIMEOUT, VERIFIERS};

/// What the sender of a stream of payments saw.
#[derive(Debug, Default)]
pub struct TrafficReport {
    pub max_latency: Duration,
    /// The longest time between two consecutive completions.
    pub max_stall: Duration,
}

impl Cluster {
    pub fn connect_relayer(&self, index: u16) -> Network {
        Network::from_genesis(&self.simulation.start_process(&format!("relayer-{index}")), &self.keys.genesis, None)
    }

    pub fn start_relayer(&self, network: &Network, config: Config) -> Handle {
        interlane_relayer::start(network, Arc::new(self.keys.genesis.clone()), config).unwrap()
    }

    pub fn start_default_relayer(&self) -> Handle {
        self.start_relayer(&self.connect_relayer(0), Config::default())
    }

    pub fn get_base_head(&self) -> Header {
        self.nodes[VERIFIERS[2]].get_base_head().header.clone()
    }

    /// Sends 100 payments from [`SOURCE`] to [`DESTINATION`] over two seconds, and applies `fault` after the first.
    ///
    /// Returns once each has been credited, and checks that none is credited twice.
    pub async fn run_traffic(&mut self, fault: impl AsyncFnOnce(&mut Self)) -> TrafficReport {
        const PAYMENT_COUNT: usize = 100;
        let (host, runtime) = (VERIFIERS[2], self.simulation.runtime().clone());
        let initial_balance = self.get_balance(host, DESTINATION).unwrap();
        let (mut fault, mut sent_at, mut completed_at) = (Some(fault), Vec::new(), Vec::new());
        while completed_at.len() < PAYMENT_COUNT {
            if let Some(fault) = fault.take_if(|_| sent_at.len() == PAYMENT_COUNT / 2) {
                fault(self).await;
            }
            if sent_at.len() < PAYMENT_COUNT {
                sent_at.push(runtime.now());
                let transaction = self.sign_payment(SOURCE, DESTINATION);
                self.get_chain(host, SOURCE).submit_transactions(vec![transaction]).await.remove(0).unwrap();
            }
            for _ in 0..4 {
                self.sleep_ms(5).await;
                if let Some(balance) = self.get_balance(host, DESTINATION) {
                    completed_at.resize((balance - initial_balance) as usize, runtime.now());
                }
            }
            assert!(
                runtime.now() - sent_at[0] < TIMEOUT,
                "{} of {PAYMENT_COUNT} payments completed",
                completed_at.len()
            );
        }
        self.sleep_ms(500).await;
        assert_eq!(self.get_balance(host, DESTINATION), Some(initial_balance + PAYMENT_COUNT as u128));
        let report = TrafficReport {
            max_latency: completed_at.iter().zip(sent_at).map(|(&completed, sent)| completed - sent).max().unwrap(),
            max_stall: completed_at.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap(),
        };
        println!("{report:?}");
        report
    }
}

/// Counts the requests of `M` that `network` sends.
pub fn count_requests<M: Method>(network: &Network) -> Arc<AtomicU64> {
    let count = Arc::new(AtomicU64::new(0));
    let shared = count.clone();
    network.intercept_requests::<M>(Direction::Outgoing, move |_, request| {
        shared.fetch_add(1, Relaxed);
        Some(request)
    });
    count
}
