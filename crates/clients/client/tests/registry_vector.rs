//! A registry with every kind of scheduled operation and of asset, which the TypeScript package must decode too.
//!
//! After adding an operation, run this test with `UPDATE_VECTORS=1`, and update `sdk/typescript/src/genesis.ts`.

use interlane_primitives::{Address, AssetSpec, IssuerKeys, Registry, RegistryOperation, codec};

const VECTOR_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/registry-vector.hex");

/// Returns the operation whose encoding is `tag` followed by zeros, if `tag` is that of a variant.
fn decode_empty_operation(tag: u8) -> Option<RegistryOperation> {
    (0..512).find_map(|byte_count| codec::decode(&[vec![tag], vec![0; byte_count]].concat()).ok())
}

#[test]
fn the_vector_has_every_registry_operation() {
    let operations = (0..=u8::MAX).map_while(decode_empty_operation);
    let issuer_keys = Some(IssuerKeys { signers: vec![Address::repeat_byte(1); 2], threshold: 2 });
    let assets = vec![AssetSpec { symbol: "USD".into(), issuer_keys, ..AssetSpec::default() }, AssetSpec::default()];
    let registry = Registry { assets, scheduled: (1..).zip(operations).collect(), ..Registry::default() };
    assert!(registry.scheduled.iter().any(|(_, operation)| matches!(operation, RegistryOperation::SetFees { .. })));
    let actual = alloy_primitives::hex::encode_prefixed(codec::encode(&registry)) + "\n";
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(VECTOR_PATH, &actual).unwrap();
    }
    assert_eq!(actual, std::fs::read_to_string(VECTOR_PATH).unwrap());
}
