//! Pushes batches and slots to rollup nodes before the base layer has them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use interlane_network::Network;
use interlane_primitives::limits::MAX_CHAINS;
use interlane_primitives::{ChainId, SlotInput};
use interlane_wire::RequestError;
use interlane_wire::sequencer::{AnnouncedBatch, SequencerUpdate, SubscribeSequencer};
use parking_lot::Mutex;
use tokio::sync::mpsc;

/// Updates that wait for a subscriber whose transport window is full. One more ends the subscription.
const QUEUE_CAPACITY: usize = 128;

struct Subscriber {
    chains: BTreeSet<ChainId>,
    updates: mpsc::Sender<SequencerUpdate>,
}

#[derive(Default)]
pub(crate) struct Previews(Mutex<Vec<Subscriber>>);

impl Previews {
    pub fn serve(network: &Network) -> Arc<Self> {
        let previews = Arc::new(Self::default());
        let shared = previews.clone();
        network.serve_subscriptions(move |_, SubscribeSequencer { chains }, mut publisher| {
            let receiver = shared.add_subscriber(chains);
            async move {
                let mut receiver = receiver?;
                while let Some(update) = receiver.recv().await {
                    publisher.send(&update).await;
                }
                Err(RequestError::Unavailable(format!("the subscriber is more than {QUEUE_CAPACITY} updates behind")))
            }
        });
        previews
    }

    fn add_subscriber(&self, chains: Vec<ChainId>) -> Result<mpsc::Receiver<SequencerUpdate>, RequestError> {
        if chains.len() > MAX_CHAINS {
            return Err(RequestError::Invalid(format!("chain count is {}, the maximum is {MAX_CHAINS}", chains.len())));
        }
        let (updates, receiver) = mpsc::channel(QUEUE_CAPACITY);
        let mut subscribers = self.0.lock();
        subscribers.retain(|subscriber| !subscriber.updates.is_closed());
        subscribers.push(Subscriber { chains: chains.into_iter().collect(), updates });
        Ok(receiver)
    }

    pub fn publish_batches(&self, batches: &[(ChainId, AnnouncedBatch)]) {
        self.publish_parts(batches.iter().map(|(chain, batch)| (chain, batch)), SequencerUpdate::Batches);
    }

    pub fn publish_slot(&self, parts: &BTreeMap<ChainId, SlotInput>) {
        self.publish_parts(parts.iter(), SequencerUpdate::Slot);
    }

    fn publish_parts<'a, T: Clone + 'a>(
        &self,
        parts: impl Iterator<Item = (&'a ChainId, &'a T)> + Clone,
        create_update: fn(Vec<(ChainId, T)>) -> SequencerUpdate,
    ) {
        self.0.lock().retain(|subscriber| {
            let selected = parts.clone().filter(|(chain, _)| subscriber.chains.contains(chain));
            let selected: Vec<_> = selected.map(|(&chain, part)| (chain, part.clone())).collect();
            selected.is_empty() || subscriber.updates.try_send(create_update(selected)).is_ok()
        });
    }
}
