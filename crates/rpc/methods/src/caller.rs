//! Whose message a method is answering, so that its resources count against that client.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use interlane_primitives::ChainId;
use jsonrpsee::Extensions;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::time::Instant;

use crate::client_head::ClientHead;
use crate::clients::Client;
use crate::error::Result;
use crate::memory::{ConnectionMemory, Reservation};
use crate::quota::{Permit, Quota};

tokio::task_local! {
    /// The generated method traits have no parameter that could carry it.
    static CURRENT: Arc<Caller>;
}

/// Completes once an answer is written to its socket, and fails if it never will be.
pub type SentSignal = Shared<oneshot::Receiver<()>>;

/// What the calls of one WebSocket connection share.
#[derive(Default)]
pub struct WebSocketState {
    pub head: Arc<ClientHead>,
    /// Closes the connection, which is the only end of a subscription that Ethereum libraries notice.
    pub close_request: Notify,
    /// Each running subscription holds a clone.
    pub subscription_marker: Arc<()>,
}

/// The context of one request or batch.
pub struct Caller {
    /// The entries of a batch share their timeouts, which start here.
    pub received_at: Instant,
    pub memory: Arc<ConnectionMemory>,
    pub client: Arc<Client>,
    /// Absent over HTTP.
    pub websocket: Option<Arc<WebSocketState>>,
    /// Whether this is a batch that has sent transactions.
    pub has_sent_batch: AtomicBool,
    /// Whether this is a batch with `eth_blockNumber`, as each send of ethers is.
    pub has_head_query: AtomicBool,
    /// One of the concurrent calls of a WebSocket connection.
    call_permit: Mutex<Option<OwnedSemaphorePermit>>,
    /// The estimated size of the answer that is being built.
    response: Mutex<Reservation>,
    sent_signals: Mutex<Vec<oneshot::Sender<()>>>,
}

impl Caller {
    pub fn new(
        memory: Arc<ConnectionMemory>,
        client: Arc<Client>,
        websocket: Option<Arc<WebSocketState>>,
        call_permit: Option<OwnedSemaphorePermit>,
    ) -> Arc<Self> {
        let (response, call_permit) = (Mutex::new(memory.create_reservation()), Mutex::new(call_permit));
        Arc::new(Self {
            received_at: Instant::now(),
            memory,
            client,
            websocket,
            has_sent_batch: false.into(),
            has_head_query: false.into(),
            call_permit,
            response,
            sent_signals: Mutex::default(),
        })
    }

    /// Returns the caller of the running method. A job on another thread has none.
    pub fn get_current() -> Arc<Self> {
        Self::find_current().expect("every method runs inside `Caller::run_call`")
    }

    pub fn find_current() -> Option<Arc<Self>> {
        CURRENT.try_with(Arc::clone).ok()
    }

    /// Returns the caller of a subscription, which jsonrpsee runs in a task of its own.
    pub fn from_extensions(extensions: &Extensions) -> Arc<Self> {
        extensions.get().cloned().expect("the session adds the caller to each subscription")
    }

    /// Runs `call` with this as the current caller.
    pub fn run_call<F: Future>(self: Arc<Self>, call: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(self, call)
    }

    /// Returns the head of `chain` as this WebSocket connection knows it, or else the HTTP requests of its address.
    pub fn get_head(&self, chain: ChainId) -> Arc<ClientHead> {
        self.websocket.as_ref().map_or_else(|| self.client.get_head(chain), |state| state.head.clone())
    }

    pub fn acquire_permit(&self, quota: &Arc<Quota>) -> Result<Permit> {
        quota.acquire_permit(&self.memory.get_client_usage())
    }

    /// Lets the connection read another message. A call that only waits has a quota of its own.
    pub fn release_call_permit(&self) {
        self.call_permit.lock().take();
    }

    /// Reserves `byte_count` bytes for an answer before it is built, until [`Self::release_response`].
    pub fn reserve_response(&self, byte_count: usize) -> Result<()> {
        self.response.lock().add_bytes(byte_count)
    }

    /// Returns the signal of the answer that is being built.
    pub fn watch_response(&self) -> SentSignal {
        let (sender, receiver) = oneshot::channel();
        self.sent_signals.lock().push(sender);
        receiver.shared()
    }

    /// Fails the last result of [`Self::watch_response`], because an error replaces the response of its call.
    pub fn fail_last_signal(&self) {
        self.sent_signals.lock().pop();
    }

    /// Counts the finished answer of `byte_count` bytes as unsent, and returns the senders of its signals.
    pub fn queue_response(&self, byte_count: usize) -> Vec<oneshot::Sender<()>> {
        self.memory.add_unsent_bytes(byte_count);
        std::mem::take(&mut self.sent_signals.lock())
    }

    pub fn release_response(&self) {
        self.response.lock().clear();
    }
}
