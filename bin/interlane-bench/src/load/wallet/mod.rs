//! Clients that behave like ordinary wallets: each has its own address and connections, and makes viem's calls.
//!
//! The wallets run in child processes, because one process may be limited to 20,000 descriptors. The dispatcher still
//! decides what is sent when, and each result that a wallet reads is checked against the outcome subscriptions.

mod activity;
mod http;
mod nonce_manager;
mod payment;
mod protocol;
mod session;
#[cfg(test)]
mod tests;
mod worker;

use std::os::fd::OwnedFd;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::StreamExt;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use interlane_primitives::Address;
use parking_lot::Mutex;
use tokio::io::BufReader;
use tokio::net::UnixStream;
use tokio::process::Child;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

pub use self::activity::WalletActivity;
pub use self::protocol::{Command, Origin, Payment, WalletReport};
use self::protocol::{Routing, Setup};
pub use self::worker::run_worker;
use super::Event;
use super::endpoints::ChainEndpoints;
use super::read_replicas::ReplicaUrls;
use super::zone::{ClientZone, Route};
use crate::clock::RunClock;
use crate::faults::Cut;
use crate::framing::Framed;

/// Idle connections stay open up to this total. Requests in flight may exceed it.
const TARGET_CONNECTION_COUNT: usize = 16_384;

/// The running wallet processes. Dropping this kills them.
pub struct WalletProcesses {
    children: Vec<Child>,
    sockets: Mutex<Vec<UnixStream>>,
    /// Wallets reach these rollups only through their replicas. Each process prefers another one.
    pub replica_urls: ReplicaUrls,
    /// The partitions between the clients and the nodes.
    cuts: watch::Receiver<Vec<Cut>>,
    zone_count: usize,
}

impl WalletProcesses {
    /// Starts the processes of one of `zone_count` zones: in all one for every two cores, and equally
    /// many for each replica of the rollup that has the most.
    /// With half as many, the process of the busiest wallet needs more than its one core at the reference load.
    pub fn start(replica_urls: ReplicaUrls, cuts: watch::Receiver<Vec<Cut>>, zone_count: usize) -> Result<Self> {
        let process_count =
            (std::thread::available_parallelism().map_or(1, usize::from) / 2).clamp(2, 32).div_ceil(zone_count);
        let process_count = process_count.next_multiple_of(replica_urls.values().map(Vec::len).fold(1, usize::max));
        let (mut children, mut sockets) = (Vec::new(), Vec::new());
        for _ in 0..process_count {
            let (socket, child_socket) = UnixStream::pair()?;
            let mut command = tokio::process::Command::new(std::env::current_exe()?);
            command.arg("wallets").stdin(OwnedFd::from(child_socket.into_std()?)).kill_on_drop(true);
            children.push(command.spawn().context("cannot start a wallet process")?);
            sockets.push(socket);
        }
        Ok(Self { children, sockets: sockets.into(), replica_urls, cuts, zone_count })
    }

    /// Returns the ids of the processes.
    pub fn list_pids(&self) -> Vec<u32> {
        self.children.iter().filter_map(Child::id).collect()
    }

    /// Sets the processes up for one run in `zone`.
    pub fn connect(
        &self,
        ClientZone { routes, chains, .. }: &ClientZone,
        clock: RunClock,
        events: &mpsc::Sender<Event>,
        tasks: &mut JoinSet<()>,
    ) -> WalletSenders {
        let list_routes = |chain: &ChainEndpoints, process_index| match self.replica_urls.get(&chain.chain_id) {
            Some(urls) => {
                urls.iter().cycle().skip(process_index).take(urls.len()).map(|url| Route::for_direct_url(url)).collect()
            }
            None => routes[usize::from(chain.chain.0)].clone(),
        };
        let create_setup = |process_index| Setup {
            origin_unix_ms: clock.origin_unix_ms,
            chains: chains.iter().map(|chain| (chain.chain_id, list_routes(chain, process_index))).collect(),
            target_connection_count: TARGET_CONNECTION_COUNT.div_ceil(self.children.len() * self.zone_count),
        };
        let mut queues = Vec::new();
        for (process_index, socket) in self.sockets.lock().drain(..).enumerate() {
            let (sender, mut batches) = unbounded::<Vec<Command>>();
            let (setup, events, (reader, writer)) = (create_setup(process_index), events.clone(), socket.into_split());
            tasks.spawn(async move {
                let (mut reports, mut commands) = (Framed(BufReader::new(reader)), Framed(writer));
                let send_commands = async {
                    commands.send_value(&setup).await?;
                    while let Some(batch) = batches.next().await {
                        commands.send_value(&batch).await?;
                    }
                    anyhow::Ok(())
                };
                let receive_reports = async {
                    while events
                        .send(Event::Wallets { process_index, report: reports.receive_value().await? })
                        .await
                        .is_ok()
                    {}
                    anyhow::Ok(())
                };
                if let Err(error) = tokio::try_join!(send_commands, receive_reports) {
                    let _ = events.send(Event::Failure(error.context("a wallet process has failed"))).await;
                }
            });
            queues.push((Vec::new(), sender));
        }
        WalletSenders { queues, routing: Routing::default(), chains: chains.to_vec(), cuts: self.cuts.clone() }
    }
}

/// The dispatcher's queues to the wallet processes.
pub struct WalletSenders {
    /// The open batch and the queue of each process. The schedule and the retry limit bound what they hold.
    queues: Vec<(Vec<Command>, UnboundedSender<Vec<Command>>)>,
    routing: Routing,
    chains: Vec<Arc<ChainEndpoints>>,
    cuts: watch::Receiver<Vec<Cut>>,
}

impl WalletSenders {
    /// Adds `command` to the open batch of the process that runs `wallet`.
    pub fn push_command(&mut self, wallet: Address, command: Command) {
        let process_index = usize::from(u16::from_be_bytes([wallet[18], wallet[19]])) % self.queues.len();
        self.queues[process_index].0.push(command);
    }

    /// Sends the open batches, after any change of the preferred endpoints or the partitions.
    pub fn flush_commands(&mut self) {
        let preferred_indexes = self.chains.iter().map(|endpoints| endpoints.get_preferred_index()).collect();
        let routing = Routing { preferred_indexes, cuts: self.cuts.borrow().clone() };
        for (batch, sender) in &mut self.queues {
            if routing != self.routing {
                batch.insert(0, Command::SetRouting(routing.clone()));
            }
            if !batch.is_empty() {
                let _ = sender.unbounded_send(std::mem::take(batch));
            }
        }
        self.routing = routing;
    }
}
