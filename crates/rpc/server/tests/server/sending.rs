//! `interlane_sendRawTransactions`.

use alloy_primitives::{hex, keccak256};
use interlane_rpc_server::Config;
use interlane_rpc_types::{ErrorCode, SendResult};
use serde_json::json;

use crate::endpoint::Endpoint;
use crate::harness::*;

const METHOD: &str = "interlane_sendRawTransactions";

#[test]
fn a_list_has_one_result_for_each_transaction_whatever_the_response_limit() {
    run_cluster(async |mut cluster| {
        let config = Config { max_batch_entries: 3, max_response_bytes: 100, ..Config::default() };
        let endpoint = Endpoint::start_configured(&cluster, config);
        let [first, second] = [(); 2].map(|()| cluster.sign_payment(SOURCE, SOURCE));
        let list = [&first[..], &[1, 2], &second[..], &[]].map(hex::encode_prefixed);
        assert_eq!(endpoint.call_method(METHOD, json!(list)), Err(ErrorCode::InvalidParameters));
        assert!(!cluster.get_chain(OPERATOR, SOURCE).has_pooled_transactions());
        assert_eq!(endpoint.call_method(METHOD, json!([])), Ok(json!([])));

        let response = endpoint.call_node(&cluster, METHOD, vec![json!(list[..3])]).await.unwrap();
        let results: Vec<SendResult> = serde_json::from_str(&response.to_string()).unwrap();
        let convert_result = |result| match result {
            SendResult::Hash(hash) => Ok(hash),
            SendResult::Error(error) => Err(ErrorCode::from_code(error.code()).unwrap()),
        };
        let expected = [Ok(keccak256(first)), Err(ErrorCode::InvalidInput), Ok(keccak256(second))];
        assert_eq!(Vec::from_iter(results.into_iter().map(convert_result)), expected);
        cluster.wait_for_balance(&[OPERATOR], SOURCE, 2).await;
    });
}
