//! Partitions on one machine. Each connection has one end that opened it, and that end holds back its bytes.
//!
//! Held bytes arrive after the partition, as TCP would send them again. Nodes filter their own connections, and the
//! clients reach the possible targets through proxies that do the same.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use futures::FutureExt;
use interlane_launcher::local::{LocalNetwork, LocalNode};
use interlane_launcher::{NodeConfig, NodeError};
use interlane_runtime::{Runtime, SocketReader, SocketWriter, TransferDirection};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::is_candidate;
use crate::workload::{Fault, FaultAction, PartitionDirection};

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

/// The clients' paths to the RPC ports of the nodes that a partition can target.
pub struct ClientLinks {
    cuts: watch::Sender<Vec<Cut>>,
    proxy_addresses: BTreeMap<String, String>,
}

impl ClientLinks {
    /// Starts a proxy on a free loopback port for each node of `network` that a partition among `faults` can target.
    pub fn start(faults: &[Fault], network: &LocalNetwork) -> Result<Self> {
        let partitions = faults.iter().filter(|fault| matches!(fault.action, FaultAction::Partition { .. }));
        let is_proxied = |node: &&LocalNode| partitions.clone().any(|fault| is_candidate(fault, node));
        let addresses = read_rpc_addresses(network.nodes.iter().filter(is_proxied))?;
        let runtime = Runtime::without_storage();
        let mut links = Self { cuts: install_filter(&runtime), proxy_addresses: BTreeMap::new() };
        for address in addresses {
            let (mut listener, runtime) = (runtime.listen("127.0.0.1:0")?, runtime.clone());
            links.proxy_addresses.insert(address.clone(), listener.get_local_address()?);
            tokio::spawn(async move {
                while let Ok(client) = listener.accept().await {
                    let (runtime, address) = (runtime.clone(), address.clone());
                    tokio::spawn(async move {
                        let node = runtime.connect(&address).await?;
                        tokio::select! {
                            result = copy_bytes(client.reader, node.writer) => result,
                            result = copy_bytes(node.reader, client.writer) => result,
                        }
                    });
                }
            });
        }
        Ok(links)
    }

    /// Starts or ends a partition between the clients and `targets`.
    pub fn set_cut<'a>(
        &self,
        targets: impl Iterator<Item = &'a LocalNode>,
        direction: Option<PartitionDirection>,
        is_active: bool,
    ) -> Result<()> {
        let cut = Cut::new(read_rpc_addresses(targets)?, false, direction);
        self.cuts.send_modify(|cuts| {
            cuts.retain(|other| *other != cut);
            cuts.extend(is_active.then_some(cut));
        });
        Ok(())
    }

    /// Returns the clients' cuts, for those that bypass the proxies.
    pub fn subscribe_cuts(&self) -> watch::Receiver<Vec<Cut>> {
        self.cuts.subscribe()
    }

    /// Returns the URL by which clients reach the endpoint at `url`.
    pub fn translate_url(&self, url: &str) -> String {
        let proxy = url.split('/').nth(2).and_then(|address| self.proxy_addresses.get_key_value(address));
        proxy.map_or_else(|| url.to_owned(), |(address, proxy_address)| url.replacen(address, proxy_address, 1))
    }
}

fn read_rpc_addresses<'a>(nodes: impl Iterator<Item = &'a LocalNode>) -> Result<Vec<String>, NodeError> {
    nodes
        .filter_map(|local| NodeConfig::read(&local.node.config_path).map(|config| config.listen.rpc).transpose())
        .collect()
}

async fn copy_bytes(mut reader: SocketReader, mut writer: SocketWriter) -> std::io::Result<()> {
    let mut buffer = bytes::BytesMut::new();
    loop {
        buffer.reserve(64 << 10);
        if reader.read(&mut buffer).await? == 0 {
            return Ok(());
        }
        writer.write_all(buffer.split().freeze()).await?;
    }
}
