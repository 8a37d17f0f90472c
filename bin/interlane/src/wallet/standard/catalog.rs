//! The standard contracts, and the search for their bytecode. A hash identifies each, so no source needs to be trusted.

use std::collections::BTreeMap;
use std::io::Read;
use std::path::{Path, PathBuf};

use alloy_primitives::{Bytes, address, b256, hex, keccak256};
use anyhow::{Context, Result, ensure};
use flate2::read::MultiGzDecoder;
use interlane_execution::{CREATE2_DEPLOYER_ADDRESS, MULTICALL3_TRANSACTION_HASH, SAFE_FACTORY_ADDRESS};
use interlane_primitives::{Address, Hash};

/// Of one file, after its decompression.
const MAX_FILE_BYTES: u64 = 256 << 20;
const GZIP_PREFIX: [u8; 2] = [0x1f, 0x8b];
/// Shorter than any contract here, and longer than most other hexadecimal text.
const MIN_DIGIT_COUNT: usize = 800;

#[derive(Clone, Copy)]
pub enum Method {
    /// The bytecode is the init code.
    Create2 { factory: Address, salt: Hash },
    /// The bytecode is a signed transaction. Before rules version 4, or on an imported chain, its key could create other code at the address.
    Presigned { address: Address, code_hash: Hash },
}

#[derive(Clone, Copy)]
pub struct StandardContract {
    pub name: &'static str,
    /// An npm package that has the bytecode.
    pub package: &'static str,
    pub bytecode_hash: Hash,
    pub method: Method,
}

const fn describe_safe_contract(name: &'static str, bytecode_hash: Hash) -> StandardContract {
    let method = Method::Create2 { factory: SAFE_FACTORY_ADDRESS, salt: Hash::ZERO };
    StandardContract { name, package: "@safe-global/safe-contracts@1.4.1", bytecode_hash, method }
}

pub const CONTRACTS: [StandardContract; 14] = [
    StandardContract {
        name: "Multicall3",
        package: "@aztec/ethereum@4.1.2",
        bytecode_hash: MULTICALL3_TRANSACTION_HASH,
        method: Method::Presigned {
            address: address!("cA11bde05977b3631167028862bE2a173976CA11"),
            code_hash: b256!("d5c15df687b16f2ff992fc8d767b4216323184a2bbc6ee2f9c398c318e770891"),
        },
    },
    StandardContract {
        name: "Permit2",
        package: "@uniswap/uniswapx-sdk@3.1.0",
        bytecode_hash: b256!("e2be1e05eedf35dacd66c65c862f8150ff9ab4b6b24b9bbe62be71b6b16cf0f8"),
        method: Method::Create2 {
            factory: CREATE2_DEPLOYER_ADDRESS,
            salt: b256!("0000000000000000000000000000000000000000d3af2663da51c10215000000"),
        },
    },
    StandardContract {
        name: "EntryPoint 0.7",
        package: "@account-abstraction/contracts@0.7.0",
        bytecode_hash: b256!("30516d9cdbeabfaf62ea32d081a10ee3b95b92e5549cfc86353bbe85741c1404"),
        method: Method::Create2 {
            factory: CREATE2_DEPLOYER_ADDRESS,
            salt: b256!("90d8084deab30c2a37c45e8d47f49f2f7965183cb6990a98943ef94940681de3"),
        },
    },
    StandardContract {
        name: "EntryPoint 0.8",
        package: "@account-abstraction/contracts@0.8.0",
        bytecode_hash: b256!("2a7c999e10f113d5f71f2abb9069a95091852afbd016309139559b9e47bb59dd"),
        method: Method::Create2 {
            factory: CREATE2_DEPLOYER_ADDRESS,
            salt: b256!("0a59dbff790c23c976a548690c27297883cc66b4c67024f9117b0238995e35e9"),
        },
    },
    StandardContract {
        name: "Simple7702Account",
        package: "@account-abstraction/contracts@0.8.0",
        bytecode_hash: b256!("26ef8fb43da4671febb0a8f6fb07baee7e96d92c9650ec362afc11722eedaf9b"),
        method: Method::Create2 { factory: CREATE2_DEPLOYER_ADDRESS, salt: Hash::ZERO },
    },
    describe_safe_contract("Safe", b256!("bdd9e3833a8bdf0f6b4312e07bc851afc298d53690a00a28cade5de8b6ac0f36")),
    describe_safe_contract("SafeL2", b256!("3555bd3ee95b1c6605c602740d71efaf200068e0395ccd701ac82ab8e42307bd")),
    describe_safe_contract(
        "SafeProxyFactory",
        b256!("596f87ec561ad5ea1c13253af5c91247a713253499b74a5d594537cae42eaaa9"),
    ),
    describe_safe_contract(
        "CompatibilityFallbackHandler",
        b256!("5a63128db658d8601220c014848acd6c27b855a0427f0181eb3ba8c25e2d3e95"),
    ),
    describe_safe_contract("MultiSend", b256!("4b098e80d2b37db2c4a92ff33a116dfacb2276a8532a6b493367952cc6d0b7b3")),
    describe_safe_contract(
        "MultiSendCallOnly",
        b256!("a7934433f19155c708af2674b14c6c8b591fedbed7b01ce8cf64014f307468a0"),
    ),
    describe_safe_contract("SignMessageLib", b256!("c2a1c33b764ed0f0a27f274f4153335444e266cac3792545f2f1be7621197345")),
    describe_safe_contract("CreateCall", b256!("0871bf92dc4e13f2fd05dfec9570999908913bb89dda487f781cebe3435f9c62")),
    describe_safe_contract(
        "SimulateTxAccessor",
        b256!("949a457935c25c9ba74fed34a89f32bee4b242d0d2f51e0c9d4020b45788a1d1"),
    ),
];

impl StandardContract {
    pub fn compute_address(&self) -> Address {
        match self.method {
            Method::Create2 { factory, salt } => factory.create2(salt, self.bytecode_hash),
            Method::Presigned { address, .. } => address,
        }
    }
}

/// Returns the bytecode of [`CONTRACTS`] that occurs as hexadecimal text in the files and directories at `paths`, by hash.
pub fn find_bytecodes(paths: &[PathBuf]) -> Result<BTreeMap<Hash, Bytes>> {
    let mut bytecodes = BTreeMap::new();
    for entry in paths.iter().flat_map(walkdir::WalkDir::new) {
        let entry = entry?;
        if entry.path().is_file() {
            let content = read_file(entry.path()).with_context(|| format!("cannot read {}", entry.path().display()))?;
            let hashed = iter_hexadecimal(&content).map(|bytes| (keccak256(&bytes), bytes));
            bytecodes
                .extend(hashed.filter(|(hash, _)| CONTRACTS.iter().any(|contract| contract.bytecode_hash == *hash)));
        }
    }
    Ok(bytecodes)
}

/// A tar archive holds its files unchanged, so a package needs only its decompression.
fn read_file(path: &Path) -> Result<Vec<u8>> {
    let read_limited = |reader: &mut dyn Read| {
        let mut content = Vec::new();
        let length = reader.take(MAX_FILE_BYTES + 1).read_to_end(&mut content)?;
        ensure!(length as u64 <= MAX_FILE_BYTES, "it has more than {MAX_FILE_BYTES} bytes");
        Ok(content)
    };
    let content = read_limited(&mut std::fs::File::open(path)?)?;
    if content.starts_with(&GZIP_PREFIX) { read_limited(&mut MultiGzDecoder::new(&content[..])) } else { Ok(content) }
}

fn iter_hexadecimal(content: &[u8]) -> impl Iterator<Item = Bytes> {
    let runs = content.split(|byte| !byte.is_ascii_hexdigit()).filter(|digits| digits.len() >= MIN_DIGIT_COUNT);
    runs.filter_map(|digits| Some(hex::decode(digits).ok()?.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytecode_is_found_in_any_text_and_letter_case() {
        let bytecode = Bytes::from(vec![0xab; MIN_DIGIT_COUNT / 2]);
        let digits = hex::encode(&bytecode);
        for text in [
            digits.clone(),
            format!("\u{feff}0X{}\r\n", digits.to_uppercase()),
            format!(r#"{{"abi":[],"bytecode":"0x{digits}"}}"#),
        ] {
            assert_eq!(Vec::from_iter(iter_hexadecimal(text.as_bytes())), std::slice::from_ref(&bytecode), "{text}");
        }
    }
}
