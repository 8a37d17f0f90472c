//! The handle of a spawned task.

use std::{
    pin::Pin,
    task::{Context, Poll},
};

use futures::future::{AbortHandle, BoxFuture, FutureExt, abortable};
use tokio::sync::oneshot;

/// The task was aborted, or its process stopped, before it produced its output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("task was aborted")]
pub struct Aborted;

/// Resolves to the output of a spawned task. Dropping it detaches the task, unless [`Task::abort_on_drop`] was called.
#[derive(Debug)]
pub struct Task<T = ()> {
    output: oneshot::Receiver<T>,
    abort_handle: AbortHandle,
    aborts_on_drop: bool,
}

impl<T: Send + 'static> Task<T> {
    /// Returns the handle, and the future that the executor must drive.
    pub(crate) fn wrap_future(future: impl Future<Output = T> + Send + 'static) -> (Self, BoxFuture<'static, ()>) {
        let (sender, output) = oneshot::channel();
        let (future, abort_handle) = abortable(future.map(|value| drop(sender.send(value))));
        (Self { output, abort_handle, aborts_on_drop: false }, future.map(drop).boxed())
    }
}

impl<T> Task<T> {
    /// Stops the task at its next await point.
    pub fn abort(&self) {
        self.abort_handle.abort();
    }

    /// Ties the task's lifetime to the returned handle.
    #[must_use = "dropping the handle aborts the task"]
    pub fn abort_on_drop(mut self) -> Self {
        self.aborts_on_drop = true;
        self
    }
}

impl<T> Future for Task<T> {
    type Output = Result<T, Aborted>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.output.poll_unpin(context).map_err(|_| Aborted)
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        if self.aborts_on_drop {
            self.abort();
        }
    }
}
