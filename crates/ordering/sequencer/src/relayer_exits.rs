//! Tells a relayer that its predecessor has exited. Relayers have no connections to each other.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use interlane_network::Network;
use interlane_wire::sequencer::SubscribeRelayerExits;
use parking_lot::Mutex;
use tokio::sync::broadcast;

/// A subscriber that is further behind misses exits, and relies on its timeouts.
const QUEUE_CAPACITY: usize = 256;

/// Shared by the subscriptions that announce `index`. Dropping it reports the exit.
struct Presence {
    index: u16,
    exits: broadcast::Sender<u16>,
}

impl Drop for Presence {
    fn drop(&mut self) {
        self.exits.send(self.index).ok();
    }
}

pub(crate) fn serve_relayer_exits(network: &Network) {
    let (exits, relayers) = (broadcast::Sender::new(QUEUE_CAPACITY), Mutex::new(BTreeMap::<u16, Weak<_>>::new()));
    network.serve_subscriptions(move |_, SubscribeRelayerExits { index, watched_index }, mut publisher| {
        let mut relayers = relayers.lock();
        let known = relayers.entry(index).or_default();
        let presence = known.upgrade().unwrap_or_else(|| Arc::new(Presence { index, exits: exits.clone() }));
        *known = Arc::downgrade(&presence);
        async move {
            let mut exits = presence.exits.subscribe();
            loop {
                if exits.recv().await == Ok(watched_index) {
                    publisher.send(&()).await;
                }
            }
        }
    });
}
