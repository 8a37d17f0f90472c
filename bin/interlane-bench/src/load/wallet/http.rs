//! HTTP/1.1 connections that each belong to one wallet and carry one request at a time.
//!
//! A connection is only a socket, without a task or channels, because the generator shares its cores with the nodes.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use foldhash::HashMap;
use interlane_primitives::Address;
use interlane_runtime::TransferDirection;
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, watch};

use crate::faults::Cut;
use crate::links::LinkDelay;
use crate::load::source_address::connect_from;

/// The headers of Node's `fetch`, between `host` and `content-length`.
const HEADERS: &str = "connection: keep-alive\r\ncontent-type: application/json\r\naccept: */*\r\n\
    accept-language: *\r\nsec-fetch-mode: cors\r\nuser-agent: node\r\naccept-encoding: gzip, deflate\r\n";
/// viem's default.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A wallet with more open requests uses further addresses, as a busy service has several machines.
const MAX_REQUESTS_PER_ADDRESS: usize = 256;
/// A connection stays open for this long after a response, unless descriptors are short. Node's `fetch` keeps it for 4 s.
pub(super) const MIN_IDLE_DURATION: Duration = Duration::from_millis(250);
const MAX_INSERTIONS_PER_STREAM: usize = 8;
const MAX_HEADER_COUNT: usize = 32;
const MAX_RESPONSE_BYTES: usize = 256 << 20;
const READ_BYTES: usize = 4096;
/// Descriptors that the process keeps for other uses.
const RESERVED_DESCRIPTOR_COUNT: usize = 64;

/// One chain's URL on one node.
pub struct Endpoint {
    address: SocketAddr,
    /// `host:port`, as a partition names it.
    authority: String,
    /// The request up to the value of `content-length`.
    request_prefix: String,
    delay: LinkDelay,
}

impl Endpoint {
    pub fn new(url: &str, delay: LinkDelay) -> Result<Self> {
        let rest = url.strip_prefix("http://").context("wallets need RPC URLs that start with http://")?;
        let (authority, path) = rest.split_once('/').unwrap_or((rest, ""));
        let addresses = authority.to_socket_addrs().with_context(|| format!("cannot resolve {authority}"))?;
        Ok(Self {
            address: addresses
                .min_by_key(SocketAddr::is_ipv6)
                .with_context(|| format!("{authority} has no address"))?,
            authority: authority.into(),
            request_prefix: format!("POST /{path} HTTP/1.1\r\nhost: {authority}\r\n{HEADERS}content-length: "),
            delay,
        })
    }
}

/// An HTTP response.
pub struct Response {
    pub status: u16,
    bytes: Vec<u8>,
    body_start: usize,
}

impl Response {
    pub fn body(&self) -> &[u8] {
        &self.bytes[self.body_start..]
    }
}

/// A wallet's first local address, and a node's address.
type Route = (Ipv4Addr, SocketAddr);
/// A connection, after its local address.
type Stream = (Ipv4Addr, TcpStream);

/// The idle connections, by route and by age.
#[derive(Default)]
struct IdleConnections {
    /// Each route's, oldest first, after the time at which it became idle.
    streams: HashMap<Route, VecDeque<(Instant, Stream)>>,
    stream_count: usize,
    /// The insertions, oldest first. Those of connections that have been used again are obsolete.
    insertions: VecDeque<(Instant, Route)>,
}

impl IdleConnections {
    fn insert(&mut self, route: Route, stream: Stream, now: Instant) {
        if self.insertions.len() > MAX_INSERTIONS_PER_STREAM * self.stream_count.max(1_024) {
            let streams = self.streams.iter();
            let insertions = streams.flat_map(|(&route, streams)| streams.iter().map(move |&(time, _)| (time, route)));
            self.insertions = insertions.collect();
            self.insertions.make_contiguous().sort_unstable();
        }
        self.streams.entry(route).or_default().push_back((now, stream));
        self.insertions.push_back((now, route));
        self.stream_count += 1;
    }

    fn take_stream(
        &mut self,
        route: Route,
        pop: impl FnOnce(&mut VecDeque<(Instant, Stream)>) -> Option<(Instant, Stream)>,
    ) -> Option<Stream> {
        let Entry::Occupied(mut streams) = self.streams.entry(route) else { return None };
        let (_, stream) = pop(streams.get_mut())?;
        if streams.get().is_empty() {
            streams.remove();
        }
        self.stream_count -= 1;
        Some(stream)
    }

    fn take_newest(&mut self, route: Route) -> Option<Stream> {
        // A wallet's next request usually follows at once.
        self.insertions.pop_back_if(|(_, inserted)| *inserted == route);
        self.take_stream(route, VecDeque::pop_back)
    }

    /// Closes the oldest connection, if it has been idle since `max_time`.
    fn close_oldest(&mut self, max_time: Instant) -> Option<()> {
        loop {
            let (time, route) = self.insertions.pop_front_if(|(time, _)| *time <= max_time)?;
            if self.take_stream(route, |streams| streams.pop_front_if(|(idle_time, _)| *idle_time <= time)).is_some() {
                return Some(());
            }
        }
    }
}

/// The connections of all wallets of one process.
pub struct ConnectionPool {
    idle: RefCell<IdleConnections>,
    request_counts: RequestCounts,
    target_count: usize,
    /// A request holds one. Without a free descriptor it waits, which counts as latency.
    permits: Semaphore,
    permit_count: usize,
    pub cuts: watch::Sender<Vec<Cut>>,
    /// Connections opened since the caller last reset it.
    pub opened_count: Cell<u64>,
}

impl ConnectionPool {
    /// Keeps idle connections open while there are at most `target_count` connections.
    pub fn new(target_count: usize) -> Self {
        let limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
        let permit_count = limit.saturating_sub(RESERVED_DESCRIPTOR_COUNT).clamp(1, Semaphore::MAX_PERMITS);
        Self {
            idle: RefCell::default(),
            request_counts: RefCell::default(),
            target_count: target_count.min(permit_count),
            permits: Semaphore::new(permit_count),
            permit_count,
            cuts: watch::Sender::default(),
            opened_count: Cell::default(),
        }
    }

    pub fn count_connections(&self) -> usize {
        self.permit_count - self.permits.available_permits() + self.idle.borrow().stream_count
    }

    /// Sends `body` on an idle connection of `wallet`, or on a new one. Dropping the future closes the connection.
    pub async fn post(&self, wallet: Address, endpoint: &Endpoint, body: &str) -> io::Result<Response> {
        let _permit = self.permits.acquire().await.expect("the semaphore is never closed");
        // If the timeout covered the wait for a descriptor, a long queue would abort every request as it starts.
        tokio::time::timeout(REQUEST_TIMEOUT, self.send_request(wallet, endpoint, body)).await?
    }

    /// Returns whether a new request would wait for a descriptor.
    pub fn is_exhausted(&self) -> bool {
        self.permits.available_permits() == 0
    }

    async fn send_request(&self, wallet: Address, endpoint: &Endpoint, body: &str) -> io::Result<Response> {
        let mut request = Vec::with_capacity(endpoint.request_prefix.len() + body.len() + 16);
        write!(request, "{}{}\r\n\r\n{body}", endpoint.request_prefix, body.len())?;
        let route = (derive_address(wallet, 0), endpoint.address);
        self.wait_for_link(endpoint, TransferDirection::Send).await;
        let (lease, stream, (response, is_reusable)) = loop {
            let (idle_address, idle) = self.idle.borrow_mut().take_newest(route).unzip();
            let (lease, is_new) = (AddressLease::acquire(&self.request_counts, wallet, idle_address), idle.is_none());
            let mut stream = match idle {
                Some(stream) => stream,
                None => {
                    endpoint.delay.wait_for_trips(2).await;
                    self.open_connection(lease.address, endpoint.address).await?
                }
            };
            match exchange_request(&mut stream, &request).await {
                Ok(response) => break (lease, stream, response),
                Err(error) if is_new => return Err(error),
                // The node has closed it while it was idle.
                Err(_) => {}
            }
        };
        self.wait_for_link(endpoint, TransferDirection::Receive).await;
        if is_reusable {
            self.idle.borrow_mut().insert(route, (lease.address, stream), Instant::now());
        }
        Ok(response)
    }

    async fn wait_for_link(&self, endpoint: &Endpoint, direction: TransferDirection) {
        endpoint.delay.wait_for_trips(1).await;
        let is_open = |cuts: &Vec<Cut>| !cuts.iter().any(|cut| cut.blocks_transfer(&endpoint.authority, direction));
        if !is_open(&self.cuts.borrow()) {
            drop(self.cuts.subscribe().wait_for(is_open).await);
        }
    }

    async fn open_connection(&self, local_address: Ipv4Addr, address: SocketAddr) -> io::Result<TcpStream> {
        let now = Instant::now();
        for (max_count, max_time) in [(self.target_count, now - MIN_IDLE_DURATION), (self.permit_count, now)] {
            while self.count_connections() > max_count && self.idle.borrow_mut().close_oldest(max_time).is_some() {}
        }
        self.opened_count.set(self.opened_count.get() + 1);
        connect_from(local_address, address).await
    }
}

/// Returns the local address of `wallet` at `index`. It is outside the loopback block that nodes listen on.
fn derive_address(wallet: Address, index: u8) -> Ipv4Addr {
    Ipv4Addr::new(127, wallet[0] % 254 + 1, wallet[1], wallet[2].wrapping_add(index))
}

/// The number of open requests of each local address that has any.
type RequestCounts = RefCell<HashMap<Ipv4Addr, usize>>;

/// One open request's use of a local address.
struct AddressLease<'a> {
    request_counts: &'a RequestCounts,
    address: Ipv4Addr,
}

impl<'a> AddressLease<'a> {
    /// Selects the `idle_address` of a connection that is used again, or else the first address of `wallet` that is not full.
    fn acquire(request_counts: &'a RequestCounts, wallet: Address, idle_address: Option<Ipv4Addr>) -> Self {
        let mut counts = request_counts.borrow_mut();
        let has_capacity = |address: &_| counts.get(address).is_none_or(|&count| count < MAX_REQUESTS_PER_ADDRESS);
        let find_address = || (0..=u8::MAX).map(|index| derive_address(wallet, index)).find(has_capacity);
        let address = idle_address.or_else(find_address).unwrap_or(derive_address(wallet, 0));
        *counts.entry(address).or_default() += 1;
        Self { request_counts, address }
    }
}

impl Drop for AddressLease<'_> {
    fn drop(&mut self) {
        let mut counts = self.request_counts.borrow_mut();
        if let Some(count @ 2..) = counts.remove(&self.address) {
            counts.insert(self.address, count - 1);
        }
    }
}

/// Returns the response, and whether the connection can carry another request.
async fn exchange_request(stream: &mut TcpStream, request: &[u8]) -> io::Result<(Response, bool)> {
    stream.write_all(request).await?;
    // A waiting request then holds no buffer.
    stream.readable().await?;
    interlane_runtime::record_batched_event();
    let mut bytes = Vec::new();
    let (status, body_start, body_length, is_reusable) = loop {
        read_more(stream, &mut bytes, READ_BYTES).await?;
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
        let mut head = httparse::Response::new(&mut headers);
        let httparse::Status::Complete(body_start) = head.parse(&bytes).map_err(io::Error::other)? else { continue };
        let find_header = |name: &str| {
            let header = head.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?;
            str::from_utf8(header.value).ok()
        };
        let length = find_header("content-length").and_then(|value| value.parse::<usize>().ok());
        let length = length.filter(|&length| length <= MAX_RESPONSE_BYTES);
        let length = length.ok_or_else(|| io::Error::other("the response has no valid content-length"))?;
        let is_closing = find_header("connection").is_some_and(|value| value.eq_ignore_ascii_case("close"));
        break (head.code.unwrap_or_default(), body_start, length, !is_closing);
    };
    while let missing_count @ 1.. = (body_start + body_length).saturating_sub(bytes.len()) {
        read_more(stream, &mut bytes, missing_count).await?;
    }
    Ok((Response { status, bytes, body_start }, is_reusable))
}

async fn read_more(stream: &mut TcpStream, bytes: &mut Vec<u8>, capacity: usize) -> io::Result<()> {
    bytes.reserve(capacity);
    if stream.read_buf(bytes).await? == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
}
