//! Text, signatures and transactions that the TypeScript client must read alike. A null result means a refusal.

use interlane_client::parse::{parse_address, parse_hash, parse_hexadecimal};
use interlane_client::text::escape_text;
use interlane_client::{EndpointUrl, SignedTransaction};
use interlane_primitives::{ChainId, NodeSignature, is_reserved_address};
use serde_json::{Value, from_value, json};

fn read_value(kind: &str, input: &Value) -> Option<Value> {
    let text = input.as_str().unwrap_or_default();
    Some(match kind {
        "address" => json!(parse_address(text).ok()?.to_string()),
        "bytes" => json!(alloy_primitives::Bytes::from(parse_hexadecimal(text).ok()?)),
        "hash" => json!(parse_hash(text).ok()?),
        "isEscaped" => json!(escape_text(text) != text),
        "isReserved" => json!(is_reserved_address(text.parse().unwrap())),
        "signature" => {
            let [signer, bytes, network_id, hash] =
                ["signer", "signature", "networkId", "hash"].map(|name| input[name].clone());
            let signature = NodeSignature { signer: from_value(signer).unwrap(), bytes: from_value(bytes).unwrap() };
            json!(signature.verify(from_value(network_id).unwrap(), from_value(hash).unwrap()).is_ok())
        }
        "transaction" => {
            let transaction = SignedTransaction::decode(ChainId(7), text.parse().unwrap()).ok()?;
            json!([transaction.sender, transaction.nonce, transaction.hash])
        }
        "url" => json!(EndpointUrl::parse(text).ok()?.to_string()),
        other => panic!("unknown kind {other}"),
    })
}

#[test]
fn reads_and_refuses_the_shared_values() {
    let vectors: Vec<(String, Value, Option<Value>)> =
        serde_json::from_str(include_str!("value-vectors.json")).unwrap();
    let failures =
        Vec::from_iter(vectors.iter().filter(|(kind, input, expected)| read_value(kind, input) != *expected));
    assert!(failures.is_empty(), "{failures:#?}");
}
