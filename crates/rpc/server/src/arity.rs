//! Refuses parameters that a method would otherwise ignore.

use std::collections::BTreeMap;

use interlane_rpc_methods::error::{Result, RpcError};
use interlane_rpc_types::ErrorCode;
use serde_json::value::RawValue;

/// Returns the most parameters that `method` takes.
fn get_max_count(method: &str) -> usize {
    match method {
        "web3_clientVersion"
        | "net_version"
        | "net_listening"
        | "eth_chainId"
        | "eth_accounts"
        | "eth_coinbase"
        | "eth_syncing"
        | "eth_gasPrice"
        | "eth_baseFee"
        | "eth_maxPriorityFeePerGas"
        | "eth_blockNumber"
        | "eth_newBlockFilter"
        | "interlane_getNodeStatus"
        | "interlane_getChannels"
        | "interlane_getSupply"
        | "interlane_getChainProof"
        | "interlane_getRegistryProof" => 0,
        "eth_getBlockByNumber"
        | "eth_getBlockByHash"
        | "eth_getTransactionByBlockNumberAndIndex"
        | "eth_getTransactionByBlockHashAndIndex"
        | "eth_getBalance"
        | "eth_getTransactionCount"
        | "eth_getCode"
        | "eth_getStorageValues"
        | "eth_sendRawTransactionSync"
        | "eth_subscribe"
        | "eth_simulateV1"
        | "debug_traceTransaction"
        | "debug_traceBlockByNumber"
        | "debug_traceBlockByHash"
        | "interlane_getLogPage"
        | "interlane_getMessageByNonce"
        | "interlane_waitForOutcome"
        | "interlane_getMessagesByWallet"
        | "interlane_getOutcomeProof"
        | "interlane_getBalanceProof"
        | "interlane_getBalancesProof"
        | "interlane_getStateProofs"
        | "interlane_simulateRoute" => 2,
        "eth_feeHistory" | "eth_getStorageAt" | "eth_createAccessList" | "debug_traceCall" => 3,
        "eth_call" | "eth_estimateGas" | "interlane_getDeliveryProof" => 4,
        _ => 1,
    }
}

/// Checks the unparsed `parameters` of a call of `method`. A further `null` is an absent parameter.
pub(crate) fn check_arity(method: &str, parameters: &str) -> Result<()> {
    let max_count = get_max_count(method);
    // Wallets' calls are not parsed twice: they have one flat list or object, or commas only between their parameters.
    let is_single_value = match parameters.as_bytes() {
        [b'[', b'[', inner @ .., b']', b']'] => memchr::memchr(b']', inner).is_none(),
        [b'[', b'{', inner @ .., b'}', b']'] => memchr::memchr(b'}', inner).is_none(),
        _ => false,
    };
    let has_few_commas = || memchr::memchr_iter(b',', parameters.as_bytes()).nth(max_count - 1).is_none();
    if max_count > 0 && (is_single_value || has_few_commas()) {
        return Ok(());
    }
    let values = serde_json::from_str::<Vec<&RawValue>>(parameters).or_else(|_| {
        serde_json::from_str::<BTreeMap<String, &RawValue>>(parameters).map(|members| members.into_values().collect())
    });
    // The method reports malformed parameters.
    let count = values.unwrap_or_default().iter().rposition(|value| value.get() != "null").map_or(0, |index| index + 1);
    if count <= max_count {
        return Ok(());
    }
    Err(RpcError::new(
        ErrorCode::InvalidParameters,
        format!("too many parameters: {method} takes at most {max_count}, actual {count}"),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_surplus_values_are_refused() {
        for (method, parameters, is_accepted) in [
            ("interlane_getSupply", "", true),
            ("interlane_getSupply", "[ ]", true),
            ("interlane_getSupply", "[null]", true),
            ("interlane_getSupply", r#"["0x1"]"#, false),
            ("interlane_getSupply", r#"{"block":"0x1"}"#, false),
            ("interlane_sendRawTransactions", r#"[["0x01","0x02"]]"#, true),
            ("interlane_sendRawTransactions", r#"[["0x01"],["0x02"]]"#, false),
            ("eth_fillTransaction", r#"[{"to":null,"value":"0x1"},{}]"#, false),
            ("interlane_getBalanceProof", r#"["0x01","0x02"]"#, true),
            ("interlane_getBalanceProof", r#"["0x01","0x02","latest"]"#, false),
        ] {
            assert_eq!(check_arity(method, parameters).is_ok(), is_accepted, "{method} {parameters}");
        }
    }
}
