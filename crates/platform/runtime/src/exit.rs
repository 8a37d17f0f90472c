//! How a service asks for the end of its process.

use parking_lot::Mutex;
use tokio::sync::Notify;

/// What the owner of a process, which is the node's `main` or a simulation, is asked to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ExitRequest {
    /// Stop the process and start it again.
    Restart,
    /// Stop the process with this message, which names the cause and the remedy.
    Error(String),
}

/// Holds the first request.
#[derive(Default)]
pub(crate) struct ExitSignal {
    request: Mutex<Option<ExitRequest>>,
    requested: Notify,
}

impl ExitSignal {
    pub fn set_request(&self, request: ExitRequest) {
        self.request.lock().get_or_insert(request);
        self.requested.notify_waiters();
    }

    pub fn get_request(&self) -> Option<ExitRequest> {
        self.request.lock().clone()
    }

    pub async fn wait_for_request(&self) -> ExitRequest {
        loop {
            let requested = self.requested.notified();
            if let Some(request) = self.get_request() {
                return request;
            }
            requested.await;
        }
    }
}
