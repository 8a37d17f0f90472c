//! Where EIP-7702 needs more than revm does: its refund, its load, and delegations to the gateway or a token.

use std::iter::once;

use alloy_eips::eip7702::constants::PER_EMPTY_ACCOUNT_COST;
use interlane_primitives::{Address, Feature};
use revm::context::transaction::AuthorizationTr;
use revm::handler::pre_execution::apply_auth_list;
use revm::state::Bytecode;

use super::{EvmContext, EvmError};

/// Applies the authorizations of the running transaction, and returns their refund.
pub fn apply_authorizations(context: &mut EvmContext) -> Result<u64, EvmError> {
    let (journal, mut existing_count) = (&mut context.journaled_state, 0);
    for authorization in &context.tx.authorization_list {
        // Every node recovers the signer without a hint, which is as slow as `ECRECOVER`.
        context.chain.computation.call_gas += PER_EMPTY_ACCOUNT_COST;
        // The database never reports an account as absent, so revm counts each applied authorization.
        let is_applied = apply_auth_list::<_, EvmError>(context.cfg.chain_id, once(authorization), journal)? > 0;
        if let Some(authority) = authorization.authority().filter(|_| is_applied) {
            journal.database.authorities.insert(authority);
            existing_count +=
                u64::from(authorization.nonce() > 0 || !journal.inner.state[&authority].info.balance.is_zero());
        }
    }
    Ok(existing_count * context.cfg.gas_params.tx_eip7702_auth_refund_regular())
}

/// Returns whether the loaded account at `address` delegates to the gateway or a token. Their code is only for local EVMs,
/// so such a wallet runs none, like one that delegates to a precompile of Ethereum.
pub fn is_delegated_to_precompile(context: &EvmContext, address: Address) -> bool {
    let registry = &context.chain.registry;
    let find_delegate =
        || context.journaled_state.inner.state.get(&address)?.info.code.as_ref().and_then(Bytecode::eip7702_address);
    registry.rules_version.has(Feature::Delegations)
        && find_delegate().is_some_and(|delegate| registry.is_precompile(delegate))
}
