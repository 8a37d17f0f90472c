//! The newest view of the base layer, for services that act on current state and need not see every block.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use interlane_wire::base::ChainFilter;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tracing::warn;

use crate::{BaseClient, BaseFeed, BaseView};

/// Not `tokio::sync::watch`, which wakes several receivers in an order that a simulation's seed does not fix.
struct Shared {
    view: Mutex<Arc<BaseView>>,
    change_signal: Notify,
}

/// Holds the newest view. Clones share one feed, which stops after the last clone is dropped.
#[derive(Clone)]
pub struct ViewWatch {
    shared: Arc<Shared>,
    returned_log_index: u64,
}

impl ViewWatch {
    /// Returns the newest view.
    pub fn get_view(&self) -> Arc<BaseView> {
        self.shared.view.lock().clone()
    }

    /// Waits for a view that this method has not returned yet. Cancelling the wait loses nothing.
    pub async fn wait_for_change(&mut self) -> Arc<BaseView> {
        let view = self.wait_until(|view| view.head().header.log_index != self.returned_log_index).await;
        self.returned_log_index = view.head().header.log_index;
        view
    }

    /// Returns the first view, from the current one, that satisfies `condition`.
    pub async fn wait_until(&self, condition: impl Fn(&BaseView) -> bool) -> Arc<BaseView> {
        loop {
            let (change, view) = (self.shared.change_signal.notified(), self.get_view());
            if condition(&view) {
                return view;
            }
            change.await;
        }
    }
}

impl BaseClient {
    /// Follows the records of `chains` in a task of its own. Returns once the view has reached the head.
    pub async fn watch_latest(&self, chains: ChainFilter) -> ViewWatch {
        let mut feed = self.follow_latest(chains.clone(), false).await;
        let view = Mutex::new(self.wait_for_view(&mut feed, &chains).await);
        let shared = Arc::new(Shared { view, change_signal: Notify::new() });
        let (client, watch) = (self.clone(), ViewWatch { shared: shared.clone(), returned_log_index: 0 });
        self.runtime().spawn(async move {
            while Arc::strong_count(&shared) > 1 {
                let view = client.wait_for_view(&mut feed, &chains).await;
                *shared.view.lock() = view;
                shared.change_signal.notify_waiters();
            }
        });
        watch
    }

    async fn wait_for_view(&self, feed: &mut BaseFeed, chains: &ChainFilter) -> Arc<BaseView> {
        loop {
            // The update that shows the head to be reached may repeat a known block, which is no event.
            let had_caught_up = feed.has_caught_up();
            let progress = poll_fn(|context| match feed.poll_next(context) {
                Poll::Pending if feed.has_caught_up() != had_caught_up => Poll::Ready(Ok(())),
                event => event.map_ok(drop),
            });
            match progress.await {
                Ok(_) if feed.has_caught_up() => return Arc::new(feed.view().clone()),
                Ok(_) => {}
                Err(error) => {
                    warn!(%error, "following the base layer from a new checkpoint");
                    *feed = self.follow_latest(chains.clone(), false).await;
                }
            }
        }
    }
}
