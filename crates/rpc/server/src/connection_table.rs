//! The open connections of each client. At the limit, a new client takes one from the client that has the most.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;
use interlane_rpc_methods::error::Result;
use interlane_rpc_methods::quota::{Permit, Quota, Resource, Usage};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// Evicted connections that their threads have not closed yet. Each holds a file descriptor beyond the limit.
const MAX_CLOSING_CONNECTIONS: usize = 256;

/// The address of a client's [`Usage`], which its permits keep allocated.
type ClientKey = usize;

fn get_key(usage: &Arc<Usage>) -> ClientKey {
    Arc::as_ptr(usage).addr()
}

#[derive(Default)]
struct Entries {
    /// By increasing id, and so by age. No map is empty.
    by_client: HashMap<ClientKey, BTreeMap<u64, CancellationToken>>,
    by_count: BTreeSet<(usize, ClientKey)>,
    last_id: u64,
    closing_count: usize,
}

impl Entries {
    fn update_client<T>(
        &mut self,
        key: ClientKey,
        update: impl FnOnce(&mut BTreeMap<u64, CancellationToken>) -> T,
    ) -> T {
        let tokens = self.by_client.entry(key).or_default();
        self.by_count.remove(&(tokens.len(), key));
        let result = update(tokens);
        if tokens.is_empty() {
            self.by_client.remove(&key);
        } else {
            self.by_count.insert((tokens.len(), key));
        }
        result
    }

    /// Closes the newest connection of the client with the most, if that keeps at least as many as `key` then has.
    fn evict_connection(&mut self, key: ClientKey) -> Option<()> {
        let own_count = self.by_client.get(&key).map_or(0, BTreeMap::len);
        let &(count, largest) = self.by_count.last().filter(|_| self.closing_count < MAX_CLOSING_CONNECTIONS)?;
        let (_, token) = (count > own_count + 1).then(|| self.update_client(largest, BTreeMap::pop_last))??;
        metrics::counter!("interlane_rpc_evicted_connections_total").increment(1);
        self.closing_count += 1;
        token.cancel();
        Some(())
    }
}

pub(crate) struct ConnectionTable {
    pub quota: Arc<Quota>,
    entries: Mutex<Entries>,
}

/// Counts one connection until it is dropped.
pub(crate) struct ConnectionPermit {
    table: Arc<ConnectionTable>,
    permit: Permit,
    key: ClientKey,
    id: u64,
    /// The connection must close once this is cancelled.
    pub eviction: CancellationToken,
}

impl ConnectionTable {
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { quota: Quota::new(Resource::Connections, limit), entries: Mutex::default() })
    }

    pub fn acquire_permit(self: &Arc<Self>, usage: &Arc<Usage>) -> Result<ConnectionPermit> {
        let (mut entries, key, eviction) = (self.entries.lock(), get_key(usage), CancellationToken::new());
        let permit =
            self.quota.acquire_permit(usage).or_else(|error| self.take_permit(&mut entries, usage).ok_or(error))?;
        entries.last_id += 1;
        let id = entries.last_id;
        entries.update_client(key, |tokens| tokens.insert(id, eviction.clone()));
        Ok(ConnectionPermit { table: self.clone(), permit, key, id, eviction })
    }

    /// Returns the permit of another client's connection, unless the client with `usage` has its share.
    fn take_permit(&self, entries: &mut Entries, usage: &Arc<Usage>) -> Option<Permit> {
        self.quota.is_within_share(usage, 1).then(|| entries.evict_connection(get_key(usage)))??;
        Some(self.quota.force_permit(usage))
    }
}

impl ConnectionPermit {
    /// Counts the connection for the client with `usage` instead, unless that exceeds the limit.
    pub fn transfer(&mut self, usage: &Arc<Usage>) -> Result<()> {
        let (mut entries, key) = (self.table.entries.lock(), get_key(usage));
        if let Err(error) = self.permit.transfer(usage) {
            self.permit = self.table.take_permit(&mut entries, usage).ok_or(error)?;
        }
        if let Some(token) = entries.update_client(self.key, |tokens| tokens.remove(&self.id)) {
            entries.update_client(key, |tokens| tokens.insert(self.id, token));
        }
        self.key = key;
        Ok(())
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        let mut entries = self.table.entries.lock();
        if entries.update_client(self.key, |tokens| tokens.remove(&self.id)).is_none() {
            entries.closing_count -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_client_is_refused_only_once_no_client_has_two_connections() {
        let (table, mut permits) = (ConnectionTable::new(256), Vec::<ConnectionPermit>::new());
        let mut connect_client = || {
            let (usage, mut count) = (Arc::default(), 0);
            while let Ok(permit) = table.acquire_permit(&usage) {
                permits.retain(|permit| !permit.eviction.is_cancelled());
                permits.push(permit);
                assert!(permits.len() <= 320);
                count += 1;
            }
            count
        };
        let counts = Vec::from_iter((0..321).map(|_| connect_client()));
        assert_eq!((&counts[..2], counts[60], &counts[319..]), (&[256, 4][..], 4, &[1, 0][..]));
    }
}
