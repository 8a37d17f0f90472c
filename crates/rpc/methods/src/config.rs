//! The listener's address and limits.

use std::num::{NonZeroU32, NonZeroU64, NonZeroUsize};

use serde::{Deserialize, Serialize};

/// Settings of the RPC server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The `host:port` for both HTTP and WebSocket.
    pub listen_address: String,
    /// Web origins that may read answers, or `*` for all. The server holds no keys and has no privileged method.
    pub cors_origins: Vec<String>,
    /// Addresses or CIDR networks of reverse proxies. Their requests count for the client that `X-Forwarded-For` names.
    pub trusted_proxies: Vec<String>,
    /// Lowered to fit the limit on file descriptors. Like the other limits that clients share, it has a reserve for
    /// clients that hold little of it.
    pub max_connections: NonZeroU32,
    pub max_request_bytes: u32,
    pub max_response_bytes: u32,
    /// Requests and unsent answers of all connections together. Each connection may buffer 64 KiB regardless.
    pub max_buffered_bytes: usize,
    pub max_batch_entries: u32,
    pub max_subscriptions_per_connection: u32,
    pub max_subscriptions_per_chain: u32,
    /// Subscriptions that report every transaction. Each is serialized separately, so they are the costly ones.
    pub max_outcome_streams_per_chain: u32,
    pub max_filters_per_chain: usize,
    /// Calls that wait for a receipt, over all chains.
    pub max_waiting_calls: usize,
    /// Threads that serve sockets and HTTP requests. By default a quarter of the cores, from 4 to 16.
    pub connection_threads: Option<NonZeroUsize>,
    /// Low-priority threads that run calls and read history at one time. One chain can occupy half of them.
    /// Heavy clients, the `eth_` subscriptions and the `interlane_` subscriptions each have as many again.
    pub query_threads: NonZeroUsize,
    /// Queries of one chain that may wait for a thread. Further ones get a retryable error.
    pub max_queued_queries: u32,
    /// Requests other than transactions from one client address, over all chains. Each 32 KiB of an answer counts as
    /// one more. Further ones get a retryable error.
    pub max_queries_per_second: NonZeroU32,
    /// Logs in one answer.
    pub max_logs: usize,
    /// Blocks that one log query may read. Blocks that the index rules out do not count.
    pub max_log_blocks: usize,
    /// How long `eth_getTransactionReceipt` waits for any hash, such as the id of a message in flight. With 0, wallet
    /// libraries see a receipt only at their next poll, by default after 4 seconds. See `journal/decisions/rpc-server.md`.
    pub receipt_wait_ms: u64,
    /// How long it waits for a transaction that is being ordered or finalized. viem gives up a request after 10 seconds.
    pub submitted_receipt_wait_ms: u64,
    /// The default and the maximum of the timeout of `eth_sendRawTransactionSync`.
    pub sync_timeout_ms: NonZeroU64,
    /// How long a block's state stays readable after the next block is finalized, unless the retention is shorter.
    pub state_retention_ms: u64,
    /// An HTTP request whose body takes longer to arrive is refused.
    pub body_timeout_ms: NonZeroU64,
    /// A connection that accepts no bytes of a pending answer for this long is closed.
    pub write_timeout_ms: u64,
    /// A connection that transfers no bytes for this long is closed. Pings keep WebSocket connections open.
    pub idle_timeout_ms: NonZeroU64,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            listen_address: "127.0.0.1:8545".into(),
            cors_origins: vec!["*".into()],
            trusted_proxies: Vec::new(),
            max_connections: const { NonZeroU32::new(32_768).unwrap() },
            max_request_bytes: 16 << 20,
            max_response_bytes: 64 << 20,
            max_buffered_bytes: 1 << 30,
            max_batch_entries: 4096,
            max_subscriptions_per_connection: 1024,
            max_subscriptions_per_chain: 4096,
            max_outcome_streams_per_chain: 32,
            max_filters_per_chain: 4096,
            max_waiting_calls: 200_000,
            connection_threads: None,
            query_threads: const { NonZeroUsize::new(4).unwrap() },
            max_queued_queries: 1024,
            max_queries_per_second: const { NonZeroU32::new(5_000).unwrap() },
            max_logs: 10_000,
            max_log_blocks: 2_000,
            receipt_wait_ms: 1_000,
            submitted_receipt_wait_ms: 8_000,
            sync_timeout_ms: const { NonZeroU64::new(60_000).unwrap() },
            state_retention_ms: 3_600_000,
            body_timeout_ms: const { NonZeroU64::new(30_000).unwrap() },
            write_timeout_ms: 30_000,
            idle_timeout_ms: const { NonZeroU64::new(120_000).unwrap() },
        }
    }
}
