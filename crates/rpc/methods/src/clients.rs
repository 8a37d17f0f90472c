//! What the server keeps for each client: an IPv4 address or an IPv6 /64.

use std::hash::BuildHasher;
use std::net::IpAddr;
use std::sync::Arc;

use foldhash::HashMap;
use foldhash::quality::RandomState;
use interlane_mempool::ClientId;
use interlane_primitives::ChainId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Config;
use crate::budget::ClientBudget;
use crate::client_head::ClientHead;
use crate::query_pool::ThreadPermits;
use crate::quota::Usage;

pub struct Client {
    pub id: ClientId,
    pub usage: Arc<Usage>,
    pub budget: ClientBudget,
    threads: Mutex<HashMap<ChainId, Arc<ThreadPermits>>>,
    heads: Mutex<HashMap<ChainId, Arc<ClientHead>>>,
}

impl Client {
    /// Returns the head of `chain` as the client's HTTP requests know it. They can use any of its connections.
    pub fn get_head(&self, chain: ChainId) -> Arc<ClientHead> {
        self.heads.lock().entry(chain).or_default().clone()
    }

    /// Returns the permits by which the client's further jobs queue behind its own, and not before other clients'.
    pub fn get_thread_permits(&self, chain: ChainId, config: &Config) -> Arc<ThreadPermits> {
        self.threads.lock().entry(chain).or_insert_with(|| Arc::new(ThreadPermits::for_client(config))).clone()
    }
}

/// Each new connection needs its shard's lock, which a sweep holds for a microsecond for each client.
const SHARD_COUNT: usize = 256;

pub struct Clients {
    shards: [Mutex<HashMap<IpAddr, Arc<Client>>>; SHARD_COUNT],
    hasher: RandomState,
}

impl Default for Clients {
    fn default() -> Self {
        Self { shards: std::array::from_fn(|_| Mutex::default()), hasher: RandomState::default() }
    }
}

impl Clients {
    pub fn get_client(&self, address: IpAddr, config: &Config) -> Arc<Client> {
        let create_client = || {
            let budget = ClientBudget::new(config, Instant::now());
            Arc::new(Client {
                id: address.into(),
                usage: Arc::default(),
                budget,
                threads: Mutex::default(),
                heads: Mutex::default(),
            })
        };
        let prefix = interlane_runtime::get_host_prefix(address);
        self.shards[self.hasher.hash_one(prefix) as usize % SHARD_COUNT]
            .lock()
            .entry(prefix)
            .or_insert_with(create_client)
            .clone()
    }

    /// Removes the clients with a full budget, no connection, no permit and no recent poll.
    /// A filter's permit outlives its connection. `get_head_number` returns a chain's finalized block.
    pub fn remove_idle_clients(&self, get_head_number: impl Fn(ChainId) -> u64, now: Instant) {
        let is_idle = |_: &IpAddr, client: &mut Arc<Client>| {
            Arc::strong_count(client) == 1
                && Arc::strong_count(&client.usage) == 1
                && client.budget.is_full(now)
                && !client.heads.lock().iter().any(|(&chain, head)| head.is_active(get_head_number(chain), now))
        };
        for shard in &self.shards {
            // They are freed after the lock is released.
            let _removed = Vec::from_iter(shard.lock().extract_if(is_idle));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn each_ipv4_address_and_ipv6_prefix_has_its_own_quota() {
        let (clients, now) = (Clients::default(), Instant::now() + Duration::from_secs(3600));
        let config = Config { max_queries_per_second: 20.try_into().unwrap(), ..Config::default() };
        let count_decisions = |address: &str| {
            let client = clients.get_client(address.parse().unwrap(), &config);
            let mut counts = [0; 3];
            (0..30).for_each(|_| counts[client.budget.check_query(now) as usize] += 1);
            counts
        };
        assert_eq!(["192.0.2.1", "192.0.2.2", "2001:db8::1", "2001:db8:0:1::1"].map(count_decisions), [[20, 2, 8]; 4]);
        clients.remove_idle_clients(|_| 0, now);
        assert_eq!(["::ffff:192.0.2.1", "2001:db8::2"].map(count_decisions), [[0, 0, 30]; 2]);
        clients.remove_idle_clients(|_| 0, now + Duration::from_secs(5));
        assert!(clients.shards.iter().all(|shard| shard.lock().is_empty()));
    }
}
