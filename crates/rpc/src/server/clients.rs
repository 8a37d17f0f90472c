//! What the server keeps for each client: an IPv4 address or an IPv6 /64.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use interlane_primitives::ChainId;
use parking_lot::Mutex;

use crate::chain::{Chain, ThreadPermits};
use crate::quota::Usage;

pub(super) struct Client {
    pub address: IpAddr,
    pub usage: Arc<Usage>,
    threads: Mutex<HashMap<ChainId, Arc<ThreadPermits>>>,
}

impl Client {
    pub fn get_thread_permits(&self, chain: &Chain) -> Arc<ThreadPermits> {
        let create_permits = || Arc::new(ThreadPermits::for_chain(chain.config()));
        self.threads.lock().entry(chain.id()).or_insert_with(create_permits).clone()
    }
}

#[derive(Default)]
pub(super) struct Clients(Mutex<HashMap<IpAddr, Arc<Client>>>);

impl Clients {
    pub fn get_client(&self, address: IpAddr) -> Arc<Client> {
        let address = interlane_runtime::get_host_prefix(address);
        let create_client = || Arc::new(Client { address, usage: Arc::default(), threads: Mutex::default() });
        self.0.lock().entry(address).or_insert_with(create_client).clone()
    }

    /// Removes the clients that hold no connection and no permit. A filter's permit outlives its connection.
    pub fn remove_idle_clients(&self) {
        self.0.lock().retain(|_, client| Arc::strong_count(client) > 1 || Arc::strong_count(&client.usage) > 1);
    }
}
