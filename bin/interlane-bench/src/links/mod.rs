//! The links between zones on one machine: their delays, and the clients' side of partitions.
//!
//! A connection over a delayed link passes through a proxy in this process, which keeps delivering while a node is
//! paused or dead. See `journal/decisions/link-delays.md`.

mod delay;
mod probe;
mod proxy;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
pub use delay::LinkDelay;
use interlane_launcher::NodeConfig;
use interlane_launcher::local::{LocalNetwork, LocalNode};
use parking_lot::Mutex;
pub use probe::RoundTrip;
use proxy::Proxy;
use serde::Serialize;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::watch;

use crate::faults::{Cut, is_candidate};
use crate::load::zone::Route;
use crate::workload::{FaultAction, NetworkConditions, PartitionDirection, Workload};

/// The resource log counts the CPU of these threads separately.
pub const PROXY_THREAD_NAME: &str = "link-proxy";
const CORES_PER_PROXY_THREAD: usize = 8;
const LISTEN_BACKLOG: u32 = 4096;

/// What the delayed links did in a run.
#[derive(Clone, Debug, Serialize)]
pub struct LinkReport {
    pub round_trips: Vec<RoundTrip>,
    /// Between nodes.
    pub peer_bytes: u64,
    /// Between clients and nodes.
    pub client_bytes: u64,
}

impl LinkReport {
    /// Returns whether the nodes used the links, and every link had its round trip.
    pub fn is_applied(&self) -> bool {
        self.peer_bytes > 0 && self.round_trips.iter().all(RoundTrip::is_achieved)
    }
}

/// The proxies of one run. Dropping it closes them.
pub struct Links {
    /// Absent only while it is dropped.
    executor: Option<tokio::runtime::Runtime>,
    conditions: NetworkConditions,
    /// Between the clients and the nodes. Nodes apply their own cuts.
    cuts: watch::Sender<Vec<Cut>>,
    /// By source zone: the proxy of each peer address that needs one.
    peer_proxies: Vec<BTreeMap<String, String>>,
    /// By RPC address: its node's zone, and the proxy of each source zone that needs one.
    rpc_proxies: BTreeMap<String, (usize, BTreeMap<usize, SocketAddr>)>,
    peer_bytes: Arc<AtomicU64>,
    client_bytes: Arc<AtomicU64>,
    round_trips_ms: Arc<Mutex<BTreeMap<[usize; 2], Vec<f64>>>>,
}

impl Links {
    /// Starts a proxy for each delayed path to a node of `network`, and for each clients' path that a partition can cut.
    pub fn start(workload: &Workload, network: &LocalNetwork) -> Result<Self> {
        let mut links = Self::new(workload.network.clone())?;
        links.peer_proxies = vec![BTreeMap::new(); workload.topology.zones];
        let partitions = workload.faults.iter().filter(|fault| matches!(fault.action, FaultAction::Partition { .. }));
        for local in &network.nodes {
            let (peer_address, rpc_address) = (&local.node.peer_address, read_rpc_address(local)?);
            let can_be_cut = partitions.clone().any(|fault| is_candidate(fault, local));
            let mut rpc_proxies = BTreeMap::new();
            for zone in 0..workload.count_client_zones() {
                let delay = LinkDelay::for_zones(&workload.network, zone, local.zone);
                if let Some(target) = peer_address.parse().ok().filter(|_| !delay.is_zero()) {
                    let proxy = links.start_proxy(target, delay, links.peer_bytes.clone())?;
                    links.peer_proxies[zone].insert(peer_address.clone(), proxy.to_string());
                }
                if let Some(address) = rpc_address.as_ref().filter(|_| can_be_cut || !delay.is_zero()) {
                    rpc_proxies.insert(zone, links.start_proxy(address.parse()?, delay, links.client_bytes.clone())?);
                }
            }
            links.rpc_proxies.extend(rpc_address.map(|address| (address, (local.zone, rpc_proxies))));
        }
        Ok(links)
    }

    fn new(conditions: NetworkConditions) -> Result<Self> {
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from).div_ceil(CORES_PER_PROXY_THREAD);
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        Ok(Self {
            executor: Some(builder.worker_threads(thread_count).thread_name(PROXY_THREAD_NAME).enable_all().build()?),
            conditions,
            cuts: watch::Sender::default(),
            peer_proxies: Vec::new(),
            rpc_proxies: BTreeMap::new(),
            peer_bytes: Arc::default(),
            client_bytes: Arc::default(),
            round_trips_ms: Arc::default(),
        })
    }

    /// Returns the address that a node in `zone` connects to in place of each distant peer's.
    pub fn get_peer_proxies(&self, zone: usize) -> &BTreeMap<String, String> {
        &self.peer_proxies[zone]
    }

    /// Returns how a client in `zone` reaches the endpoint at `url`.
    pub fn find_route(&self, zone: usize, url: &str) -> Route {
        let mut route = Route::for_direct_url(url);
        let address = url.split('/').nth(2).unwrap_or_default();
        if let Some((node_zone, proxies)) = self.rpc_proxies.get(address)
            && let Some(proxy) = proxies.get(&zone)
        {
            route.proxy_url = url.replacen(address, &proxy.to_string(), 1);
            route.delay = LinkDelay::for_zones(&self.conditions, zone, *node_zone);
        }
        route
    }

    /// Starts or ends a partition between the clients and `targets`.
    pub fn set_cut<'a>(
        &self,
        targets: impl Iterator<Item = &'a LocalNode>,
        direction: Option<PartitionDirection>,
        is_active: bool,
    ) -> Result<()> {
        let addresses = targets.filter_map(|local| read_rpc_address(local).transpose()).collect::<Result<_>>()?;
        let cut = Cut::new(addresses, false, direction);
        self.cuts.send_modify(|cuts| {
            cuts.retain(|other| *other != cut);
            cuts.extend(is_active.then_some(cut));
        });
        Ok(())
    }

    /// Returns the clients' cuts, for those that bypass the proxies.
    pub fn subscribe_cuts(&self) -> watch::Receiver<Vec<Cut>> {
        self.cuts.subscribe()
    }

    /// Starts measuring each delayed link among `zone_count` zones, through a proxy like those of the nodes.
    pub fn start_probes(&self, zone_count: usize) -> Result<()> {
        let (listener, echo_address) = self.open_listener()?;
        self.get_executor().spawn(probe::serve_echo(listener));
        for zones in (0..zone_count).flat_map(|first| (first..zone_count).map(move |second| [first, second])) {
            let delay = LinkDelay::for_zones(&self.conditions, zones[0], zones[1]);
            if !delay.is_zero() {
                let (proxy, samples) =
                    (self.start_proxy(echo_address, delay, Arc::default())?, self.round_trips_ms.clone());
                samples.lock().insert(zones, Vec::new());
                let record_sample = move |sample_ms| samples.lock().entry(zones).or_default().push(sample_ms);
                self.get_executor().spawn(probe::measure_round_trips(proxy, record_sample));
            }
        }
        Ok(())
    }

    /// Returns what the links have done, if any is delayed.
    pub fn build_report(&self) -> Option<LinkReport> {
        let summarize = |(zones, samples_ms): ([usize; 2], _)| {
            RoundTrip::new(zones, LinkDelay::for_zones(&self.conditions, zones[0], zones[1]), samples_ms)
        };
        let round_trips = Vec::from_iter(self.round_trips_ms.lock().clone().into_iter().map(summarize));
        let [peer_bytes, client_bytes] =
            [&self.peer_bytes, &self.client_bytes].map(|count| count.load(Ordering::Relaxed));
        (!round_trips.is_empty()).then_some(LinkReport { round_trips, peer_bytes, client_bytes })
    }

    /// Returns the address of a new proxy of `target`.
    fn start_proxy(&self, target: SocketAddr, delay: LinkDelay, forwarded_bytes: Arc<AtomicU64>) -> Result<SocketAddr> {
        let (listener, address) = self.open_listener().with_context(|| format!("cannot start a proxy of {target}"))?;
        let proxy = Proxy { target, delay, cuts: self.cuts.subscribe(), forwarded_bytes };
        self.get_executor().spawn(proxy.serve_connections(listener));
        Ok(address)
    }

    fn open_listener(&self) -> Result<(TcpListener, SocketAddr)> {
        let (_context, socket) = (self.get_executor().enter(), TcpSocket::new_v4()?);
        socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let address = socket.local_addr()?;
        Ok((socket.listen(LISTEN_BACKLOG)?, address))
    }

    fn get_executor(&self) -> &tokio::runtime::Runtime {
        self.executor.as_ref().expect("only `drop` takes the executor")
    }
}

impl Drop for Links {
    /// An asynchronous task must not wait for the threads.
    fn drop(&mut self) {
        self.executor.take().into_iter().for_each(tokio::runtime::Runtime::shutdown_background);
    }
}

fn read_rpc_address(local: &LocalNode) -> Result<Option<String>> {
    Ok(NodeConfig::read(&local.node.config_path)?.listen.rpc)
}
