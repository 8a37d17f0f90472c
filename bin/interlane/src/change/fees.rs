//! A change of the fee parameters, as the command line takes and reports it.

use anyhow::ensure;
use interlane_client::parse::parse_count;
use interlane_launcher::topology::{FeeSettings, PRODUCTION_MIN_BASE_FEE};
use interlane_primitives::{
    ChainId, FeeChange, FeeParameters, Height, Registry, RegistryOperation, find_fee_parameters,
};
use interlane_settlement::raises_prices;

use super::operation::find_chain;
use crate::output::print_diagnostic;

#[derive(clap::Args)]
pub struct FeeArgs {
    /// Each chain's name or chain id [default: every chain, including those added later]
    #[arg(long = "chain", value_name = "CHAIN", num_args = 1..)]
    chains: Vec<String>,
    /// The base fee without congestion
    #[arg(long, value_name = "WEI", value_parser = parse_count)]
    min_base_fee: Option<u64>,
    /// The load above which the base fee rises. Nodes must be able to execute twice as much
    #[arg(long, value_name = "GAS", value_parser = parse_count)]
    target_gas_per_second: Option<u64>,
    /// The gas of each key that a contract adds to the state
    #[arg(long, value_name = "GAS", value_parser = parse_count)]
    new_key_gas: Option<u64>,
    /// The gas of each byte of deployed code
    #[arg(long, value_name = "GAS", value_parser = parse_count)]
    code_byte_gas: Option<u64>,
    /// The gas of each byte of a log's data
    #[arg(long, value_name = "GAS", value_parser = parse_count)]
    log_byte_gas: Option<u64>,
    /// The part of a message's fee that goes to its relayer
    #[arg(long, value_name = "PERCENT", value_parser = parse_count)]
    relayer_share_percent: Option<u64>,
}

impl FeeArgs {
    /// Appends operations that change the named parameters. The others keep their values after all scheduled and
    /// drafted changes, also on chains that have their own.
    pub fn append_to(self, operations: &mut Vec<RegistryOperation>, registry: &Registry) -> anyhow::Result<()> {
        let settings = FeeSettings {
            min_base_fee: self.min_base_fee,
            target_gas_per_second: self.target_gas_per_second,
            new_key_gas: self.new_key_gas,
            code_byte_gas: self.code_byte_gas,
            log_byte_gas: self.log_byte_gas,
            relayer_share_percent: self.relayer_share_percent,
        };
        ensure!(!settings.is_empty(), "expected at least one parameter, such as --min-base-fee");
        if let Some(fee @ ..PRODUCTION_MIN_BASE_FEE) = settings.min_base_fee {
            print_diagnostic(format!(
                "warning: a minimum base fee of {fee} leaves wallets little headroom; use at least {PRODUCTION_MIN_BASE_FEE} in production"
            ));
        }
        let pending = registry.scheduled.iter().filter_map(|(_, operation)| match *operation {
            RegistryOperation::SetFees { chain, parameters } => {
                Some(FeeChange { height: Height::MAX, chain, parameters })
            }
            _ => None,
        });
        let changes = Vec::from_iter(registry.rules.fee_changes.iter().copied().chain(pending));
        let compute_parameters = |chain| settings.apply_to(find_fee_parameters(&changes, chain));
        let chains: Vec<Option<ChainId>> = if self.chains.is_empty() {
            let chains = registry.iter_future_chains().map(|spec| Some(spec.id));
            [None]
                .into_iter()
                .chain(chains.filter(|&chain| changes.iter().any(|change| change.chain == chain)))
                .collect()
        } else {
            self.chains.iter().map(|name| find_chain(registry, name).map(Some)).collect::<anyhow::Result<_>>()?
        };
        for chain in chains {
            let (current, future) =
                (find_fee_parameters(&registry.rules.fee_changes, chain), compute_parameters(chain));
            // What raises no price must not wait for a scheduled raise of another parameter.
            let immediate = Some(settings.apply_to(current))
                .filter(|parameters| ![current, future].contains(parameters) && !parameters.raises_prices(&current));
            for parameters in immediate.into_iter().chain([future]) {
                let effect = if raises_prices(registry, chain, &parameters) { "after the delay" } else { "at once" };
                let subject = chain.map_or("The default".into(), |chain| format!("Chain {chain}"));
                println!("{subject}, {effect}: {}", describe_fees(&parameters));
                operations.push(RegistryOperation::SetFees { chain, parameters });
            }
        }
        Ok(())
    }
}

fn describe_fees(parameters: &FeeParameters) -> String {
    let FeeParameters {
        min_base_fee,
        target_gas_per_second,
        new_key_gas,
        code_byte_gas,
        log_byte_gas,
        relayer_share_percent,
    } = parameters;
    format!(
        "minimum base fee {min_base_fee}, target {target_gas_per_second} gas/s, {new_key_gas} gas a key, \
         {code_byte_gas} a code byte, {log_byte_gas} a log byte, relayer share {relayer_share_percent}%"
    )
}
