//! Changes to the state and the block that only a simulation sees.

use std::collections::BTreeMap;

use alloy_primitives::U256;
use interlane_primitives::{Address, Bytes, Hash};
use revm::context::JournalTr;
use revm::state::{Bytecode, EvmStorageSlot};

use super::{BlockEvm, is_ethereum_precompile};
use crate::CallError;

#[derive(Clone, Debug, Default)]
pub struct Overrides {
    pub accounts: BTreeMap<Address, AccountOverride>,
    pub block: BlockOverrides,
}

#[derive(Clone, Debug, Default)]
pub struct AccountOverride {
    pub balance: Option<U256>,
    pub nonce: Option<u64>,
    pub code: Option<Bytes>,
    /// Whether every slot outside `storage` is zero.
    pub clears_storage: bool,
    pub storage: Vec<(U256, U256)>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct BlockOverrides {
    /// As in the chain's headers. Contracts see it with the chain's block number offset.
    pub number: Option<u64>,
    pub timestamp_ms: Option<u64>,
    pub gas_limit: Option<u64>,
    pub fee_account: Option<Address>,
    pub prevrandao: Option<Hash>,
    pub base_fee: Option<u64>,
}

impl BlockEvm {
    /// Applies all of `overrides` but the base fee, which depends on each call.
    pub fn apply_overrides(&mut self, overrides: &Overrides) -> Result<(), CallError> {
        let (context, block) = (&mut self.0.ctx, &overrides.block);
        if let Some(number) = block.number {
            let offset = context.journaled_state.database.get_block_number_offset();
            context.block.number = U256::from(number) + U256::from(offset);
        }
        context.chain.timestamp_ms = block.timestamp_ms.unwrap_or(context.chain.timestamp_ms);
        context.block.timestamp = U256::from(context.chain.timestamp_ms / 1000);
        context.block.gas_limit = block.gas_limit.unwrap_or(context.block.gas_limit);
        context.block.beneficiary = block.fee_account.unwrap_or(context.block.beneficiary);
        context.block.prevrandao = block.prevrandao.or(context.block.prevrandao);
        overrides.accounts.iter().try_for_each(|(&address, account)| self.override_account(address, account))?;
        self.0.ctx.journaled_state.commit_tx();
        Ok(())
    }

    fn override_account(&mut self, address: Address, values: &AccountOverride) -> Result<(), CallError> {
        if values.code.is_some() && (self.gateway().registry.is_precompile(address) || is_ethereum_precompile(address))
        {
            return Err(CallError::OverriddenPrecompile(address));
        }
        let journal = &mut self.0.ctx.journaled_state;
        let Ok(_) = journal.load_account(address);
        let account = journal.inner.state.get_mut(&address).expect("the account was just loaded");
        account.info.balance = values.balance.unwrap_or(account.info.balance);
        account.info.nonce = values.nonce.unwrap_or(account.info.nonce);
        if let Some(bytes) = &values.code {
            let code = Bytecode::new_raw_checked(bytes.clone().into());
            let code = code.unwrap_or_else(|_| Bytecode::new_legacy(bytes.clone().into()));
            (account.info.code_hash, account.info.code) = (code.hash_slow(), Some(code.clone()));
            journal.database.overridden_codes.insert(account.info.code_hash, code);
        }
        if values.clears_storage {
            // revm reads no slot of a created account from the database.
            account.storage.clear();
            account.mark_created();
        }
        for &(slot, value) in &values.storage {
            account.storage.insert(slot, EvmStorageSlot::new(value, journal.inner.transaction_id));
        }
        Ok(())
    }
}
