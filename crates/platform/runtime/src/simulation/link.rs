//! Simulated connections. As with TCP, bytes arrive in order, and packet loss appears as delay.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use rand::Rng;
use tokio::sync::{Notify, mpsc};

use super::Process;
use crate::{Listener, Socket, SocketReader, SocketWriter};

/// The number of writes that a connection buffers in each direction.
const PIPE_CAPACITY: usize = 256;
const LISTEN_BACKLOG: usize = 1024;
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

/// The names of a source host and a destination host.
type Route = (String, String);

/// The quality of one direction of a link.
#[derive(Clone, Copy, Debug)]
pub struct LinkConfig {
    /// The one-way delay.
    pub latency: Duration,
    /// The upper bound of a uniformly distributed extra delay.
    pub jitter: Duration,
    /// The probability that a write is lost once, and so arrives 200 ms later.
    pub loss_ratio: f64,
    /// The probability that a write fails and resets the connection.
    pub reset_ratio: f64,
}

impl Default for LinkConfig {
    fn default() -> Self {
        Self {
            latency: Duration::from_micros(500),
            jitter: Duration::from_micros(500),
            loss_ratio: 0.0,
            reset_ratio: 0.0,
        }
    }
}

/// A host's network interface, whose bandwidth all of its connections share.
#[derive(Default)]
pub(super) struct Interface {
    pub bits_per_second: u64,
    /// For sending and for receiving.
    pub busy_until: [Duration; 2],
}

#[derive(Default)]
pub(super) struct LinkState {
    pub default_config: LinkConfig,
    pub configs: BTreeMap<Route, LinkConfig>,
    pub blocked_routes: BTreeSet<Route>,
    pub isolated_hosts: BTreeSet<String>,
    /// By host.
    pub interfaces: BTreeMap<String, Interface>,
    /// The sum of the times that writes have spent in the interfaces.
    pub bandwidth_delay: Duration,
    /// The host and the accept queue of each address.
    listeners: BTreeMap<String, (Weak<Process>, mpsc::Sender<Socket>)>,
}

#[derive(Default)]
pub(super) struct Links {
    state: Mutex<LinkState>,
    changed: Notify,
}

impl Links {
    pub fn update<T>(&self, update: impl FnOnce(&mut LinkState) -> T) {
        update(&mut self.state.lock());
        self.changed.notify_waiters();
    }

    pub fn get_bandwidth_delay(&self) -> Duration {
        self.state.lock().bandwidth_delay
    }

    pub fn remove_listeners(&self, host: &str) {
        self.state
            .lock()
            .listeners
            .retain(|_, (process, _)| process.upgrade().is_some_and(|process| process.host != host));
    }

    fn get_config(&self, route: &Route) -> LinkConfig {
        let state = self.state.lock();
        match state.configs.get(route) {
            Some(config) => *config,
            None if route.0 == route.1 => LinkConfig { latency: Duration::ZERO, ..LinkConfig::default() },
            None => state.default_config,
        }
    }

    /// Queues `byte_count` bytes on the interfaces of `route`, and returns the time until both have passed them.
    fn reserve_bandwidth(&self, route: &Route, byte_count: usize, now: Duration) -> Duration {
        let (mut state, mut end_time) = (self.state.lock(), now);
        for (direction, host) in [&route.0, &route.1].into_iter().enumerate().filter(|_| route.0 != route.1) {
            if let Some(Interface { bits_per_second, busy_until }) = state.interfaces.get_mut(host) {
                let duration = Duration::from_secs_f64(8.0 * byte_count as f64 / *bits_per_second as f64);
                busy_until[direction] = busy_until[direction].max(now) + duration;
                end_time = end_time.max(busy_until[direction]);
            }
        }
        state.bandwidth_delay += end_time - now;
        end_time - now
    }

    fn is_blocked(&self, route: &Route) -> bool {
        let state = self.state.lock();
        let is_isolated = state.isolated_hosts.contains(&route.0) || state.isolated_hosts.contains(&route.1);
        route.0 != route.1 && (is_isolated || state.blocked_routes.contains(route))
    }

    async fn wait_until_open(&self, route: &Route) {
        while self.is_blocked(route) {
            self.changed.notified().await;
        }
    }
}

impl Process {
    pub fn listen(self: &Arc<Self>, address: &str) -> io::Result<Listener> {
        let mut state = self.environment.links.state.lock();
        if state.listeners.get(address).is_some_and(|(_, sender)| !sender.is_closed()) {
            return Err(io::ErrorKind::AddrInUse.into());
        }
        let (sender, receiver) = mpsc::channel(LISTEN_BACKLOG);
        state.listeners.insert(address.to_owned(), (Arc::downgrade(self), sender));
        Ok(Listener::Simulated(receiver, address.to_owned()))
    }

    pub async fn connect(self: &Arc<Self>, address: &str) -> io::Result<Socket> {
        let listener = self.environment.links.state.lock().listeners.get(address).cloned();
        let (server, accept_queue) = listener.ok_or(io::ErrorKind::ConnectionRefused)?;
        let server = server.upgrade().ok_or(io::ErrorKind::ConnectionRefused)?;
        let (client_writer, server_reader) = create_pipe(self, &server);
        let (server_writer, client_reader) = create_pipe(&server, self);
        for route in [&client_writer.route, &server_writer.route] {
            self.sleep(self.environment.links.get_config(route).latency).await;
            self.environment.links.wait_until_open(route).await;
        }
        let create_socket = |reader, writer: PipeWriter| Socket {
            remote_host: writer.route.1.clone(),
            reader: SocketReader::Simulated(reader),
            writer: SocketWriter::Simulated(writer),
        };
        accept_queue
            .try_send(create_socket(server_reader, server_writer))
            .map_err(|_| io::ErrorKind::ConnectionRefused)?;
        Ok(create_socket(client_reader, client_writer))
    }
}

fn create_pipe(source: &Arc<Process>, destination: &Arc<Process>) -> (PipeWriter, PipeReader) {
    let (sender, receiver) = mpsc::channel(PIPE_CAPACITY);
    let route = (source.host.clone(), destination.host.clone());
    (
        PipeWriter { process: source.clone(), route: route.clone(), sender },
        PipeReader { process: destination.clone(), route, receiver, next_packet: None },
    )
}

struct Packet {
    arrival_time: Duration,
    bytes: Bytes,
}

/// The sending end of one direction of a simulated connection.
pub struct PipeWriter {
    process: Arc<Process>,
    route: Route,
    sender: mpsc::Sender<Packet>,
}

impl PipeWriter {
    pub(crate) async fn write_all(&mut self, bytes: Bytes) -> io::Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        let links = &self.process.environment.links;
        let transfer_time = links.reserve_bandwidth(&self.route, bytes.len(), self.process.get_elapsed_time());
        if !transfer_time.is_zero() {
            self.process.sleep(transfer_time).await;
        }
        let config = links.get_config(&self.route);
        let delay = {
            let mut rng = self.process.environment.rng.lock();
            if rng.random_bool(config.reset_ratio) {
                return Err(io::ErrorKind::ConnectionReset.into());
            }
            let retransmission_delay = RETRANSMISSION_TIMEOUT * u32::from(rng.random_bool(config.loss_ratio));
            config.latency + rng.random_range(Duration::ZERO..=config.jitter) + retransmission_delay
        };
        let packet = Packet { arrival_time: self.process.get_elapsed_time() + delay, bytes };
        self.sender.send(packet).await.map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}

/// The receiving end of one direction of a simulated connection.
pub struct PipeReader {
    process: Arc<Process>,
    route: Route,
    receiver: mpsc::Receiver<Packet>,
    /// Held here while it is in transit, so that a cancelled read loses nothing.
    next_packet: Option<Packet>,
}

impl PipeReader {
    pub(crate) async fn read(&mut self, buffer: &mut BytesMut) -> usize {
        if self.next_packet.is_none() {
            self.next_packet = self.receiver.recv().await;
        }
        let arrival_time = self.next_packet.as_ref().map_or(Duration::ZERO, |packet| packet.arrival_time);
        if let Some(delay) = arrival_time.checked_sub(self.process.get_elapsed_time()) {
            self.process.sleep(delay).await;
        }
        self.process.environment.links.wait_until_open(&self.route).await;
        let bytes = self.next_packet.take().map(|packet| packet.bytes).unwrap_or_default();
        buffer.extend_from_slice(&bytes);
        bytes.len()
    }
}
