//! A shared value whose changes any number of tasks can await.

use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::sync::futures::Notified;

/// Like `tokio::sync::watch`, which wakes several receivers in an order that a simulation's seed does not fix. Clones
/// share the value.
#[derive(Debug, Default)]
pub struct Watch<T>(Arc<(Mutex<T>, Notify)>);

impl<T> Clone for Watch<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Watch<T> {
    /// Returns the value. Every other access waits until the guard is dropped.
    pub fn borrow(&self) -> impl std::ops::Deref<Target = T> {
        MutexGuard::map(self.0.0.lock(), |value| value)
    }

    /// Changes the value, and wakes the waiting tasks.
    pub fn send_modify(&self, modify: impl FnOnce(&mut T)) {
        modify(&mut self.0.0.lock());
        self.0.1.notify_waiters();
    }

    /// Replaces the value, and wakes the waiting tasks.
    pub fn send_replace(&self, value: T) {
        self.send_modify(|current| *current = value);
    }

    /// Completes at the first change after this call, even if it is polled only later.
    pub fn wait_for_change(&self) -> Notified<'_> {
        self.0.1.notified()
    }

    /// Waits until the value satisfies `condition`.
    pub async fn wait_until(&self, condition: impl Fn(&T) -> bool) {
        loop {
            let change = self.wait_for_change();
            if condition(&self.borrow()) {
                return;
            }
            change.await;
        }
    }
}
