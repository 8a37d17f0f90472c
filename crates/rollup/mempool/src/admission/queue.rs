//! One chain's requests that wait for the recovery of their senders, and their division into jobs. Clients take turns.

use std::collections::{BTreeMap, VecDeque};

use interlane_execution::{ChainState, bound_authorization_count};
use interlane_primitives::Bytes;
use interlane_runtime::Instant;
use tokio::sync::oneshot;

use super::AdmissionResult;
use crate::{ClientId, NotReady, Overload, SubmitOptions};

const MAX_QUEUED_TRANSACTIONS: usize = 32_768;
/// About 128 MiB. A request stays in the queue after its client has disconnected, outside the server's memory budget.
const MAX_QUEUED_SIZE: usize = 65_536;
/// A client whose requests have less than this size may exceed both limits by half.
const RESERVED_CLIENT_SIZE: usize = 1_024;
/// One chain's concurrent jobs. 50,000 tx/s need over three cores, and a thread gets a third of one on a busy machine.
pub(super) const MAX_JOBS: usize = 12;
/// Each signature has the size 1, as do this many bytes, which take as long to hash as a recovery does.
const BYTES_PER_SIZE: usize = 2048;
/// A job takes no further request once it has this size. Its fixed cost is that of several transactions.
pub(crate) const JOB_SIZE: usize = 256;

pub(super) struct Request {
    pub state: ChainState,
    pub finalized_state: ChainState,
    /// An error means that the states lag.
    pub readiness: Result<(), NotReady>,
    pub transactions: Vec<Bytes>,
    pub options: SubmitOptions,
    pub received_at: Instant,
    pub reply: oneshot::Sender<Vec<AdmissionResult>>,
}

impl Request {
    fn compute_size(&self) -> usize {
        self.transactions.iter().map(|raw| 1 + raw.len() / BYTES_PER_SIZE + bound_authorization_count(raw)).sum()
    }
}

#[derive(Default)]
struct ClientRequests {
    requests: VecDeque<Request>,
    size: usize,
}

#[derive(Default)]
pub(super) struct RequestQueue {
    /// No entry is empty.
    clients: BTreeMap<ClientId, ClientRequests>,
    /// The keys of `clients`, in the order of their turns.
    turns: VecDeque<ClientId>,
    transaction_count: usize,
    size: usize,
}

impl RequestQueue {
    pub fn check_capacity(&self, client: ClientId) -> Result<(), Overload> {
        let halves = if self.get_client_backlog(client).0 < RESERVED_CLIENT_SIZE { 3 } else { 2 };
        if self.transaction_count >= MAX_QUEUED_TRANSACTIONS / 2 * halves || self.size >= MAX_QUEUED_SIZE / 2 * halves {
            return Err(Overload::AdmissionQueueFull { limit: MAX_QUEUED_TRANSACTIONS });
        }
        Ok(())
    }

    /// Returns the size of the client's requests, and the arrival of the oldest.
    pub fn get_client_backlog(&self, client: ClientId) -> (usize, Option<Instant>) {
        self.clients
            .get(&client)
            .map_or((0, None), |own| (own.size, own.requests.front().map(|oldest| oldest.received_at)))
    }

    pub fn push_request(&mut self, request: Request) {
        let (size, client) = (request.compute_size(), request.options.client);
        self.transaction_count += request.transactions.len();
        self.size += size;
        let own = self.clients.entry(client).or_default();
        self.turns.extend(own.requests.is_empty().then_some(client));
        own.size += size;
        own.requests.push_back(request);
    }

    fn pop_request(&mut self) -> Option<Request> {
        let client = self.turns.pop_front()?;
        let own = self.clients.get_mut(&client)?;
        let request = own.requests.pop_front()?;
        let size = request.compute_size();
        own.size -= size;
        if own.requests.is_empty() {
            self.clients.remove(&client);
        } else {
            self.turns.push_back(client);
        }
        self.transaction_count -= request.transactions.len();
        self.size -= size;
        Some(request)
    }

    /// Returns whether there are requests, but too few for a job of their own.
    pub fn has_remainder(&self) -> bool {
        (1..JOB_SIZE).contains(&self.size)
    }

    /// Returns all requests and their size, if [`Self::has_remainder`].
    pub fn take_remainder(&mut self) -> Option<(Vec<Request>, usize)> {
        let size = self.has_remainder().then_some(self.size)?;
        Some((std::iter::from_fn(|| self.pop_request()).collect(), size))
    }

    /// Returns the requests of the chain's next job, if there are enough.
    pub fn take_job(&mut self) -> Option<Vec<Request>> {
        if self.size < JOB_SIZE {
            return None;
        }
        let remaining_size = self.size - JOB_SIZE;
        Some(std::iter::from_fn(|| (self.size > remaining_size).then(|| self.pop_request())?).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_large_transactions_fill_the_queue() {
        let (heavy, light) = (ClientId::default(), ClientId::from(std::net::IpAddr::from([192, 0, 2, 1])));
        let check_clients = |byte_count| {
            let size = byte_count / BYTES_PER_SIZE;
            let clients = [(heavy, ClientRequests { size, ..ClientRequests::default() })].into();
            let queue = RequestQueue { clients, size, ..RequestQueue::default() };
            [heavy, light].map(|client| queue.check_capacity(client).is_ok())
        };
        assert_eq!([64 << 20, 128 << 20, 192 << 20].map(check_clients), [[true, true], [false, true], [false, false]]);
    }
}
