//! The proofs and forgeries that the TypeScript client checks too.
//!
//! After a change of a proof's format, update `sdk/typescript/src` and run `npm run record-vectors` there.

use std::collections::BTreeMap;

use interlane_client::{InvalidResponse, Outcome, Verifier};
use interlane_primitives::{Address, AssetIndex, ChainId, Genesis, Hash, NetworkId};
use interlane_rpc_types::Encoded;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Vectors {
    genesis: Genesis,
    network_id: NetworkId,
    cases: Vec<Case>,
    proofs: BTreeMap<String, Value>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Case {
    name: String,
    kind: String,
    proof: String,
    chain: ChainId,
    peer: ChainId,
    nonce: u64,
    asset: AssetIndex,
    holder: Address,
    hash: Hash,
    /// Absent if the proof must be refused.
    expected: Option<Value>,
}

fn decode_proof<T>(proof: &Value) -> Result<T, InvalidResponse>
where
    Encoded<T>: DeserializeOwned,
{
    Ok(Encoded::deserialize(proof).map_err(InvalidResponse::Json)?.0)
}

fn verify_case(verifier: &Verifier, case: &Case, proof: &Value) -> Result<Value, InvalidResponse> {
    Ok(match case.kind.as_str() {
        "account" => json!(verifier.verify_account(case.chain, case.holder, &decode_proof(proof)?)?.nonce),
        "channel" => json!(verifier.verify_channel(case.chain, case.peer, &decode_proof(proof)?)?.consumed_returns),
        "balance" => {
            json!(verifier.verify_balance(case.chain, case.asset, case.holder, 0, &decode_proof(proof)?)?.to_string())
        }
        "message" => verifier.verify_message(case.chain, case.hash, decode_proof(proof)?).map(|_| json!(case.hash))?,
        "outcome" => match verifier.verify_outcome(case.peer, case.chain, case.nonce, decode_proof(proof)?)? {
            Outcome::Executed => json!("executed"),
            Outcome::Returned { reason, .. } => json!(reason),
        },
        "registry" => json!(verifier.verify_registry(decode_proof(proof)?)?.assets.len()),
        "transaction" => json!(verifier.verify_receipt(case.chain, case.hash, &decode_proof(proof)?)?.is_success),
        other => panic!("unknown kind {other}"),
    })
}

#[test]
fn accepts_and_refuses_the_shared_vectors() {
    check_vectors(include_str!("proof-vectors.json"));
    check_vectors(include_str!("proof-vectors-v2.json"));
    check_vectors(include_str!("proof-vectors-v1.json"));
}

fn check_vectors(text: &str) {
    let vectors: Vectors = serde_json::from_str(text).unwrap();
    assert_eq!(vectors.genesis.compute_network_id(), vectors.network_id);
    for case in &vectors.cases {
        let result = verify_case(&Verifier::new(&vectors.genesis).unwrap(), case, &vectors.proofs[&case.proof]);
        assert_eq!(result.as_ref().ok(), case.expected.as_ref(), "{}: {result:?}", case.name);
    }
}
