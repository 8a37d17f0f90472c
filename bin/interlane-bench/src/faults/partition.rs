//! Partitions on one machine. Each connection has one end that opened it, and that end holds back its bytes.
//!
//! Held bytes arrive after the partition, as TCP would send them again. Nodes filter their own connections, and the
//! clients reach the possible targets through the proxies of [`crate::links`].

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::FutureExt;
use interlane_runtime::{Runtime, TransferDirection};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::workload::PartitionDirection;

/// Counts the transfers that a partition held back.
const HELD_TRANSFER_COUNTER: &str = "interlane_faults_held_transfers_total";

/// The addresses on the other side of a partition, as one process sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Cut {
    addresses: Vec<String>,
    blocks_sending: bool,
    blocks_receiving: bool,
    /// How long each read and each write waits.
    delay_ms: u64,
}

impl Cut {
    /// Returns the cut from `addresses` for a process that `is_target` of a partition, or is not.
    pub fn new(addresses: Vec<String>, is_target: bool, direction: Option<PartitionDirection>) -> Self {
        let is_both = direction != Some(PartitionDirection::Inbound);
        Self { addresses, blocks_sending: is_both || !is_target, blocks_receiving: is_both || is_target, delay_ms: 0 }
    }

    /// Returns a cut that only delays the transfers to and from `addresses`.
    pub fn with_delay(addresses: Vec<String>, delay_ms: u64) -> Self {
        Self { addresses, blocks_sending: false, blocks_receiving: false, delay_ms }
    }

    fn get_delay(&self, address: &str) -> Duration {
        Duration::from_millis(if self.addresses.iter().any(|other| other == address) { self.delay_ms } else { 0 })
    }

    /// Returns whether the cut holds back a transfer with `address`.
    pub fn blocks_transfer(&self, address: &str, direction: TransferDirection) -> bool {
        let is_blocked = match direction {
            TransferDirection::Send => self.blocks_sending,
            TransferDirection::Receive => self.blocks_receiving,
        };
        is_blocked && self.addresses.iter().any(|other| other == address)
    }
}

/// Makes the connections that `runtime` opens obey the cuts in the returned channel.
pub fn install_filter(runtime: &Runtime) -> watch::Sender<Vec<Cut>> {
    let (sender, cuts) = watch::channel(Vec::<Cut>::new());
    runtime.set_link_filter(Arc::new(move |address, direction| {
        let is_open =
            move |cuts: &Vec<Cut>, address: &str| !cuts.iter().any(|cut| cut.blocks_transfer(address, direction));
        let delay: Duration = cuts.borrow().iter().map(|cut| cut.get_delay(address)).sum();
        if delay.is_zero() && is_open(&cuts.borrow(), address) {
            return None;
        }
        metrics::counter!(HELD_TRANSFER_COUNTER).increment(1);
        let (mut cuts, address) = (cuts.clone(), address.to_owned());
        let opening = async move {
            tokio::time::sleep(delay).await;
            drop(cuts.wait_for(|cuts| is_open(cuts, &address)).await);
        };
        Some(opening.boxed())
    }));
    sender
}
