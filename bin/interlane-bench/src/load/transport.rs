//! Hands the dispatcher's requests to the clients of the workload's protocol.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use interlane_primitives::ChainIndex;

use super::source_address::StreamAddresses;
use super::submitter::{BatchSenders, Request, RequestBatch};
use super::wallet::{Command, Origin, Payment, WalletSenders};
use crate::schedule::Operation;

/// A chain, and the source address of one of its clients.
pub type ClientKey = (ChainIndex, Ipv4Addr);

/// Collects the requests of one dispatch interval.
pub enum Transport {
    Batches {
        addresses: StreamAddresses,
        /// By client, endpoint offset, and whether the batch holds queries.
        open_batches: BTreeMap<(ClientKey, usize, bool), RequestBatch>,
        /// The schedule and the retry limit bound what these queues hold.
        senders: BTreeMap<ClientKey, BatchSenders>,
    },
    Wallets(WalletSenders),
}

impl Transport {
    /// Returns a transport of batches. `senders` must have every client that will make a request.
    pub fn for_batches(addresses: StreamAddresses, senders: BTreeMap<ClientKey, BatchSenders>) -> Self {
        Self::Batches { addresses, open_batches: BTreeMap::new(), senders }
    }

    /// Adds `request`, which is made for `operation`.
    pub fn push_request(&mut self, origin: Origin, operation: &Operation, request: Request) {
        let Origin { wallet, chain, endpoint_offset } = origin;
        match (self, request) {
            (Self::Batches { addresses, open_batches, senders }, request) => {
                let client = (chain, addresses.get_address(operation));
                let key = (client, endpoint_offset, request.is_query());
                let batch = open_batches.entry(key).or_default();
                batch.endpoint_offset = endpoint_offset;
                if batch.push_request(request)
                    && let Some(batch) = open_batches.remove(&key)
                {
                    senders[&client].send_batch(batch);
                }
            }
            (Self::Wallets(senders), Request::Operation { operation_index, transaction }) => {
                let destinations = operation.iter_hops().map(|(_, destination)| destination).collect();
                let has_gas_limit = operation.kind.is_local() && operation.should_revert();
                let deadline_us =
                    (!operation.kind.is_local()).then(|| operation.time_us + i64::from(operation.deadline_ms) * 1000);
                let payment = Payment { operation_index, transaction, destinations, has_gas_limit, deadline_us };
                senders.push_command(wallet, Command::Pay(origin, payment));
            }
            (Self::Wallets(senders), request) => senders.push_command(wallet, Command::Send(origin, request)),
        }
    }

    /// Sends everything that was added.
    pub fn flush_requests(&mut self) {
        match self {
            Self::Batches { open_batches, senders, .. } => {
                while let Some(((client, ..), batch)) = open_batches.pop_first() {
                    senders[&client].send_batch(batch);
                }
            }
            Self::Wallets(senders) => senders.flush_commands(),
        }
    }
}
