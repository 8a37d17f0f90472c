//! What the connections of one registered peer, or of all anonymous peers, may hold together.
//!
//! Anonymous keys cost nothing, so a full quota is shared by remote host, and each connection has a few requests of its
//! own. One host therefore cannot exclude the relayers and auditors on others.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use interlane_runtime::Instant;
use interlane_wire::RequestError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{budget::Budget, outbox::Outbox};

const MAX_REGISTERED_CONNECTIONS: usize = 16;
const MAX_ANONYMOUS_CONNECTIONS: usize = 256;
/// With one connection for each host, a full quota turns over at this pace, so a connection lasts at least 25 s.
const MIN_ROTATION_INTERVAL: Duration = Duration::from_millis(100);
/// Running calls and subscriptions of one connection.
const MAX_OPEN_REQUESTS: usize = 4096;
/// The part of [`MAX_OPEN_REQUESTS`] that is not shared with the quota's other connections.
const GUARANTEED_REQUESTS: usize = 16;
/// A request counts once more for each this many bytes, because its handler holds it in memory.
const REQUEST_UNIT_BYTES: usize = 128 << 10;

pub(super) struct Quota {
    max_connections: usize,
    /// By remote host, oldest first.
    connections: BTreeMap<String, Vec<Weak<Allowance>>>,
    next_rotation_at: Instant,
    requests: Arc<Semaphore>,
    buffers: Budget,
}

/// One connection's part of a [`Quota`]. Dropping it closes the connection.
pub(super) struct Allowance {
    pub outbox: Arc<Outbox>,
    admitted_at: Instant,
    /// The connection's own permits, then the shared ones.
    requests: [Arc<Semaphore>; 2],
}

impl Quota {
    pub fn new(is_registered: bool) -> Self {
        Self {
            max_connections: if is_registered { MAX_REGISTERED_CONNECTIONS } else { MAX_ANONYMOUS_CONNECTIONS },
            connections: BTreeMap::new(),
            next_rotation_at: Instant::default(),
            requests: Semaphore::new(MAX_OPEN_REQUESTS - GUARANTEED_REQUESTS).into(),
            buffers: Budget::default(),
        }
    }

    /// Admits a connection from `host`. At the limit, it replaces one of a host that has at least two more. If
    /// no host has, a host without any replaces the oldest, so that many hosts cannot keep every connection either.
    pub fn admit_connection(&mut self, host: String, now: Instant) -> Option<Arc<Allowance>> {
        self.connections.retain(|_, allowances| {
            allowances.retain(|allowance| allowance.strong_count() > 0);
            !allowances.is_empty()
        });
        if self.connections.values().map(Vec::len).sum::<usize>() >= self.max_connections {
            let own_count = self.connections.get(&host).map_or(0, Vec::len);
            let largest = self.connections.values_mut().max_by_key(|allowances| allowances.len());
            let evicted = match largest.filter(|allowances| allowances.len() > own_count + 1) {
                Some(allowances) => allowances.pop()?,
                None if own_count == 0 && now >= self.next_rotation_at => {
                    self.next_rotation_at = now + MIN_ROTATION_INTERVAL;
                    let get_time = |allowance: &Weak<Allowance>| allowance.upgrade().map(|value| value.admitted_at);
                    self.connections
                        .values_mut()
                        .min_by_key(|allowances| allowances.first().and_then(get_time))?
                        .pop()?
                }
                None => return None,
            };
            if let Some(evicted) = evicted.upgrade() {
                evicted.outbox.close();
            }
        }
        let allowance = Arc::new(Allowance {
            outbox: Outbox::new(self.buffers.clone()).into(),
            admitted_at: now,
            requests: [Semaphore::new(GUARANTEED_REQUESTS).into(), self.requests.clone()],
        });
        self.connections.entry(host).or_default().push(Arc::downgrade(&allowance));
        Some(allowance)
    }
}

impl Allowance {
    /// Returns the permit that a request of `payload_bytes` holds while its handler runs.
    pub fn admit_request(&self, payload_bytes: usize) -> Result<OwnedSemaphorePermit, RequestError> {
        let unit_count = 1 + (payload_bytes / REQUEST_UNIT_BYTES) as u32;
        let permit = self.requests.iter().find_map(|permits| permits.clone().try_acquire_many_owned(unit_count).ok());
        permit.ok_or_else(|| {
            RequestError::Unavailable(format!("{MAX_OPEN_REQUESTS} requests, or too many large ones, are open"))
        })
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        self.outbox.close();
    }
}
