//! A node that misbehaves on request. It runs the product's services, and reads its faults from a file beside its
//! configuration.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use interlane_faults::{ByzantineNode, Lie};
use interlane_launcher::local::LocalNode;
use interlane_launcher::{NodeError, Services, files, run_node_with};
use interlane_primitives::Genesis;
use serde::{Deserialize, Serialize};

use super::is_candidate;
use super::partition::{Cut, install_filter};
use crate::schedule::get_rollup_chain;
use crate::workload::{Fault, FaultAction, LieMode};

/// Starts the name of each counter of the false messages that a node has sent, or the transfers that it has held back.
pub const FAULT_COUNTER_PREFIX: &str = "interlane_faults_";
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What a node reads once, at its start.
#[derive(Default, Serialize, Deserialize)]
pub struct StartOptions {
    /// The address to connect to in place of each distant peer's.
    pub proxy_addresses: BTreeMap<String, String>,
    /// No fault will make it lie, so it needs no interceptors and no second feed of the base layer.
    pub is_honest: bool,
}

impl StartOptions {
    /// Stores the options of the node whose configuration is at `config_path`.
    pub fn write(&self, config_path: &Path) -> Result<()> {
        Ok(std::fs::write(Self::get_path(config_path), serde_json::to_vec(self)?)?)
    }

    fn read(config_path: &Path) -> Result<Self> {
        let path = Self::get_path(config_path);
        Ok(if path.exists() { files::read_json(&path)? } else { Self::default() })
    }

    fn get_path(config_path: &Path) -> PathBuf {
        config_path.with_extension("start.json")
    }
}

/// One fault that a node applies to itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeControl {
    pub action: FaultAction,
    pub rollup: Option<u16>,
    pub cut: Option<Cut>,
}

impl NodeControl {
    /// Returns whether `node` must run as [`run_controlled_node`] for `fault`.
    pub fn is_needed_for(fault: &Fault, node: &LocalNode) -> bool {
        match fault.action {
            FaultAction::ClockSkew { .. } | FaultAction::SlowSync { .. } | FaultAction::Lie { .. } => {
                is_candidate(fault, node)
            }
            FaultAction::Partition { .. } | FaultAction::DelayLink { .. } => true,
            _ => false,
        }
    }

    /// Starts or ends this fault on the node whose configuration is at `config_path`.
    pub fn set_active(&self, config_path: &Path, is_active: bool) -> Result<()> {
        let mut controls = read_controls(config_path);
        controls.retain(|control| control != self);
        controls.extend(is_active.then(|| self.clone()));
        let temporary_path = config_path.with_extension("tmp");
        std::fs::write(&temporary_path, serde_json::to_vec(&controls)?)?;
        Ok(std::fs::rename(temporary_path, get_control_path(config_path))?)
    }

    fn to_lie(&self, genesis: &Genesis) -> Option<Lie> {
        let FaultAction::Lie { mode, channel } = self.action else { return None };
        let find_chain = |rollup| Some(genesis.registry.chains.get(usize::from(get_rollup_chain(rollup).0))?.id);
        Some(match mode {
            LieMode::Equivocate => Lie::Equivocate,
            LieMode::Censor => Lie::Censor { chain: find_chain(self.rollup?)? },
            LieMode::BadRoot => Lie::BadRoot { chain: self.rollup.and_then(find_chain) },
            LieMode::BadProof => Lie::BadProof,
            LieMode::Replay => Lie::Replay,
            LieMode::Withhold => {
                Lie::Withhold { source: find_chain(channel?[0])?, destination: find_chain(channel?[1])? }
            }
            LieMode::UnfinalizedRoot => Lie::UnfinalizedRoot,
            LieMode::FalseRefund => Lie::FalseRefund,
            LieMode::CorruptHistory => Lie::CorruptHistory,
        })
    }
}

/// Runs the node at `config_path`, which is honest until a [`NodeControl`] is active.
pub fn run_controlled_node(config_path: &Path) -> Result<()> {
    let options = StartOptions::read(config_path)?;
    Ok(run_node_with(config_path, async |setup| {
        let (runtime, config_path) = (setup.network.runtime().clone(), config_path.to_owned());
        let genesis = setup.genesis.clone();
        let cuts = install_filter(&runtime);
        runtime.set_proxy_addresses(options.proxy_addresses);
        let liar = (!options.is_honest).then(|| ByzantineNode::install(&setup.network, genesis.clone()));
        let liar = liar.transpose().map_err(NodeError::Genesis)?;
        tokio::spawn(async move {
            loop {
                let controls = read_controls(&config_path);
                let offsets_ms = controls.iter().map(|control| match control.action {
                    FaultAction::ClockSkew { offset_ms } => offset_ms,
                    _ => 0,
                });
                runtime.set_clock_offset_ms(offsets_ms.sum());
                let sync_delays_ms = controls.iter().map(|control| match control.action {
                    FaultAction::SlowSync { delay_ms } => delay_ms,
                    _ => 0,
                });
                interlane_runtime::set_sync_delay_ms(sync_delays_ms.sum());
                if let Some(liar) = &liar {
                    liar.set_lies(controls.iter().filter_map(|control| control.to_lie(&genesis)).collect());
                }
                cuts.send_replace(controls.into_iter().filter_map(|control| control.cut).collect());
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        });
        Services::start(setup).await
    })?)
}

fn get_control_path(config_path: &Path) -> PathBuf {
    config_path.with_extension("faults.json")
}

fn read_controls(config_path: &Path) -> Vec<NodeControl> {
    std::fs::read(get_control_path(config_path))
        .ok()
        .and_then(|bytes| serde_json::from_slice(&bytes).ok())
        .unwrap_or_default()
}
