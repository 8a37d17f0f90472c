//! The connections over which client machines agree on a start time, and send their records to client 0.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::Hash;
use tokio::net::{TcpListener, TcpStream};

use crate::framing::Framed;
use crate::record::{ClientTotals, RecordChunk, RecordFile};

/// Covers the slowest client's start and signing.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(900);
const CONNECT_INTERVAL: Duration = Duration::from_millis(250);

/// What a client says once it has signed its operations.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ClientHello {
    /// Binds the workload, the network and the number of clients.
    pub run_hash: Hash,
    pub client_index: usize,
    /// How long the client needs between learning the start time and the warm-up.
    pub lead_time_ms: u64,
}

/// A connection between two client machines.
pub type Connection = Framed<TcpStream>;

impl Connection {
    /// Connects to client 0, which may not have started yet.
    pub async fn connect(address: &str) -> Result<Self> {
        let start = Instant::now();
        loop {
            match TcpStream::connect(address).await {
                Ok(stream) => return Ok(Self(stream)),
                Err(error) => {
                    ensure!(start.elapsed() < CONNECT_TIMEOUT, "cannot reach --coordinator {address}: {error}")
                }
            }
            tokio::time::sleep(CONNECT_INTERVAL).await;
        }
    }

    /// Sends the chunks of `record`, and then `totals`.
    pub async fn send_record(&mut self, record: &RecordFile, totals: &ClientTotals) -> Result<()> {
        for chunk in record.iter_chunks() {
            self.send_value(&Some(chunk?)).await?;
        }
        self.send_value(&None::<RecordChunk>).await?;
        self.send_value(totals).await
    }

    /// Adds the other client's chunks to `record`, and returns its totals.
    pub async fn receive_record(&mut self, record: &RecordFile) -> Result<ClientTotals> {
        while let Some(chunk) = self.receive_value().await? {
            record.append_chunk(&chunk)?;
        }
        self.receive_value().await
    }
}

/// Waits for the other clients. Returns their connections, and the longest lead time of all clients.
pub async fn accept_clients(
    listener: Option<TcpListener>,
    client_count: usize,
    own_hello: &ClientHello,
) -> Result<(Vec<Connection>, u64)> {
    let (mut connections, mut lead_time_ms) = (Vec::new(), own_hello.lead_time_ms);
    let Some(listener) = listener else { return Ok((connections, lead_time_ms)) };
    let mut missing_indexes = BTreeSet::from_iter(1..client_count);
    while !missing_indexes.is_empty() {
        let accepted = tokio::time::timeout(CONNECT_TIMEOUT, listener.accept()).await;
        let mut connection =
            Framed(accepted.with_context(|| format!("clients {missing_indexes:?} did not connect"))??.0);
        let hello @ ClientHello { client_index, .. } = connection.receive_value().await?;
        ensure!(
            hello.run_hash == own_hello.run_hash,
            "client {client_index} has another workload, network or --client-count"
        );
        ensure!(missing_indexes.remove(&client_index), "two clients have --client-index {client_index}");
        lead_time_ms = lead_time_ms.max(hello.lead_time_ms);
        connections.push(connection);
    }
    Ok((connections, lead_time_ms))
}
