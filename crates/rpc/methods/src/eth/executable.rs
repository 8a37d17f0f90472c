//! Shows transactions in forms that have their true results in a local EVM, for `cast run`.
//!
//! Deliveries and returns call the gateway's emulator. Their usual form names the recipient, which a scan for deposits needs.

use alloy_eips::BlockId;
use alloy_primitives::{B256, Bytes, U64, U256};
use alloy_sol_types::SolCall;
use interlane_contracts::IEmulatedGateway::{Entry, emulateDeliveryCall, emulateReturnCall};
use interlane_execution::{ChainBlock, Origin};
use interlane_primitives::{GATEWAY_ADDRESS, ReturnReason, derive_asset_address};
use jsonrpsee::core::{RpcResult, async_trait};
use jsonrpsee::proc_macros::rpc;
use serde_json::{Value, json, to_value};

use super::EthApiServer;
use super::format::format_transaction;
use crate::caller::Caller;
use crate::chain::Chain;
use crate::error::Result;
use crate::view::View;

/// For the emulators, which need more gas than the precompiles, beside twice the real gas limit.
const EMULATION_GAS: u64 = 500_000;

/// Replaces these methods at a chain's `/replay` URL.
#[rpc(server)]
pub trait ExecutableApi {
    #[method(name = "eth_getTransactionByHash")]
    async fn get_executable_transaction(&self, hash: B256) -> RpcResult<Option<Value>>;
    #[method(name = "eth_getBlockByNumber", aliases = ["eth_getBlockByHash"])]
    async fn get_executable_block(
        &self,
        block: BlockId,
        has_full_transactions: Option<bool>,
    ) -> RpcResult<Option<Value>>;
}

#[async_trait]
impl ExecutableApiServer for Chain {
    async fn get_executable_transaction(&self, hash: B256) -> RpcResult<Option<Value>> {
        let find_transaction = move |view: &View| {
            view.find_receipt(hash)?.map(|(block, index)| format_executable(&block, index)).transpose()
        };
        match self.query(find_transaction).await? {
            None => Ok(self.get_transaction(hash).await?.map(|pending| json!(pending))),
            transaction => Ok(transaction),
        }
    }

    async fn get_executable_block(&self, id: BlockId, has_full_transactions: Option<bool>) -> RpcResult<Option<Value>> {
        let (caller, is_full) = (Caller::get_current(), has_full_transactions.unwrap_or(false));
        let format_block = move |view: &View| {
            let Some(formatted) = view.get_formatted_block(id, is_full, &caller)? else { return Ok(None) };
            let mut json = to_value(&formatted)?;
            if is_full && let Some(block) = view.find_block(formatted.header.hash.into())? {
                let transactions = (0..block.receipts.len()).map(|index| format_executable(&block, index));
                json["transactions"] = transactions.collect::<Result<_>>()?;
            }
            Ok(Some(json))
        };
        Ok(self.query(format_block).await?)
    }
}

fn format_executable(block: &ChainBlock, index: usize) -> Result<Value> {
    let (mut json, receipt) = (to_value(format_transaction(block, index))?, &block.receipts[index]);
    let raise_gas = |gas_limit: u64| json!(U64::from(gas_limit.saturating_mul(2).saturating_add(EMULATION_GAS)));
    // Foundry takes this for the signature of an impersonated sender, whose balance it does not check.
    (json["r"], json["s"]) = (json!(U64::ONE), json!(U64::ONE));
    let (input, gas_limit) = match &receipt.origin {
        Origin::Transaction(transaction) => {
            // One that has failed may have run out of gas.
            if receipt.is_success {
                json["gas"] = raise_gas(transaction.gas_limit);
            }
            return Ok(json);
        }
        Origin::Message { id, message, return_reason } => {
            let entry = Entry {
                id: *id,
                peer: message.source.0,
                nonce: message.nonce,
                sender: message.sender,
                recipient: message.recipient,
                asset: derive_asset_address(message.asset),
                amount: U256::from(message.amount),
                gasLimit: message.gas_limit,
                isExpired: *return_reason == Some(ReturnReason::Expired),
                referenceId: message.get_reference(),
                payload: message.payload.clone().into(),
            };
            (emulateDeliveryCall { entry }.abi_encode(), message.gas_limit)
        }
        Origin::Return { destination, entry, .. } => {
            let message = entry.terms.as_ref().map(|terms| &terms.message);
            let call = emulateReturnCall {
                entry: Entry {
                    id: entry.message_id,
                    peer: destination.0,
                    nonce: entry.nonce,
                    sender: entry.sender,
                    recipient: message.map(|message| message.recipient).unwrap_or_default(),
                    asset: derive_asset_address(entry.asset),
                    amount: U256::from(entry.amount),
                    gasLimit: entry.callback_gas_limit,
                    isExpired: entry.reason == ReturnReason::Expired,
                    referenceId: message.map(|message| message.get_reference()).unwrap_or_default(),
                    payload: Default::default(),
                },
            };
            (call.abi_encode(), entry.callback_gas_limit)
        }
        Origin::Issuance(_) => (Vec::new(), 0),
    };
    json["gas"] = raise_gas(gas_limit.saturating_add(20 * input.len() as u64));
    (json["gasPrice"], json["v"]) = (json!(U64::from(block.header.base_fee())), json!(U64::from(27)));
    (json["to"], json["input"]) = (json!(GATEWAY_ADDRESS), json!(Bytes::from(input)));
    Ok(json)
}
