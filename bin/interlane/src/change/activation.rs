//! The activation of a rules version, as the command line takes and reports it.

use interlane_client::parse::parse_count;
use interlane_primitives::{Height, Limits, Parameters, Registry, RulesActivation, RulesVersion, Usage, get_quorum};

#[derive(clap::Args)]
pub struct ActivationArgs {
    /// The rules version. The default is the newest that this program supports
    #[arg(long, value_name = "N", default_value_t = RulesVersion::NEWEST.0)]
    rules_version: u16,
    /// The earliest base height at which it applies [default: as soon as the validators support it]
    #[arg(long, value_parser = parse_count)]
    height: Option<Height>,
    /// Raise how far a slot's anchor may be below the finalized height
    #[arg(long, value_name = "BLOCKS", value_parser = parse_count)]
    max_anchor_lag: Option<u64>,
    /// Raise how far a delivery's header may be below its block's anchor
    #[arg(long, value_name = "BLOCKS", value_parser = parse_count)]
    proof_window: Option<u64>,
    /// Raise how long an epoch lasts without a slot
    #[arg(long, value_name = "BLOCKS", value_parser = parse_count)]
    leader_timeout: Option<u64>,
    /// Raise how long a storage certificate can be ordered
    #[arg(long, value_name = "BLOCKS", value_parser = parse_count)]
    certificate_lifetime: Option<u64>,
    /// Raise how many blocks can be unfinalized before input is refused
    #[arg(long, value_name = "BLOCKS", value_parser = parse_count)]
    max_unfinalized_blocks: Option<u64>,
    /// Raise the notice of a new verifier set or rollup
    #[arg(long, value_name = "BLOCKS", value_parser = parse_count)]
    verifier_change_delay: Option<u64>,
    /// Raise the cap on the size of one chain's uncommitted input
    #[arg(long, value_name = "BYTES", value_parser = parse_count)]
    max_uncommitted_bytes: Option<u64>,
    /// Raise the cap on the gas of one chain's uncommitted input
    #[arg(long, value_name = "GAS", value_parser = parse_count)]
    max_uncommitted_gas: Option<u64>,
}

impl ActivationArgs {
    /// Returns the activation. Limits that are not named keep their values in `registry`, or else in `genesis`,
    /// unless the version has a higher default.
    pub fn to_activation(&self, genesis: &Parameters, registry: &Registry) -> RulesActivation {
        let current = registry.rules.get_target_limits().unwrap_or(genesis.to_limits());
        let defaults = genesis.raise_to_defaults(RulesVersion(self.rules_version));
        let limits = Limits {
            max_anchor_lag: self.max_anchor_lag.unwrap_or(current.max_anchor_lag),
            proof_window: self.proof_window.unwrap_or(current.proof_window),
            leader_timeout: self.leader_timeout.unwrap_or(current.leader_timeout),
            certificate_lifetime: self.certificate_lifetime.unwrap_or(current.certificate_lifetime),
            max_unfinalized_blocks: self
                .max_unfinalized_blocks
                .unwrap_or(current.max_unfinalized_blocks.max(defaults.max_unfinalized_blocks)),
            verifier_change_delay: self.verifier_change_delay.unwrap_or(current.verifier_change_delay),
            max_uncommitted: Usage {
                bytes: self.max_uncommitted_bytes.unwrap_or(current.max_uncommitted.bytes),
                gas: self.max_uncommitted_gas.unwrap_or(current.max_uncommitted.gas),
            },
        };
        RulesActivation {
            version: RulesVersion(self.rules_version),
            height: self.height.unwrap_or(0),
            limits: (limits != current).then_some(limits),
        }
    }
}

/// Describes the rules of `registry`, and its pending activation.
pub fn describe_rules(registry: &Registry) -> String {
    let current = format!("Rules version {} is active.", registry.rules.get_current_version());
    let Some(pending) = &registry.rules.pending else { return current };
    let RulesActivation { version, height, .. } = pending.activation;
    let (signal_count, quorum) = (pending.supporters.len(), get_quorum(registry.validators().len()));
    if signal_count >= quorum {
        format!("{current} An activation of version {version} takes effect at base height {height}.")
    } else {
        format!(
            "{current} An activation of version {version} has {signal_count} of the {quorum} required signals of validators."
        )
    }
}
