//! Names the functions and the errors of users' contracts.

use std::path::PathBuf;

use alloy_dyn_abi::{DynSolValue, JsonAbiExt};
use alloy_json_abi::{ContractObject, JsonAbi};
use alloy_primitives::hex;
use anyhow::{Context, Result};
use interlane_contracts::Artifact;

/// The functions that the gateway calls, and those of the tokens.
const STANDARD_FUNCTIONS: [&str; 6] = [
    "function receiveMessage(bytes32, bytes, bytes)",
    "function onMessageReturned(bytes32, uint64, address, uint256, bool)",
    "function balanceOf(address)",
    "function transfer(address, uint256)",
    "function transferFrom(address, address, uint256)",
    "function approve(address, uint256)",
];

#[derive(clap::Args, Default)]
pub struct AbiArgs {
    /// A contract's ABI, or its artifact from forge or Hardhat, by which its errors and calls are shown. Repeatable
    #[arg(long, value_name = "FILE")]
    abi: Vec<PathBuf>,
}

pub struct Decoder(Vec<JsonAbi>);

impl AbiArgs {
    pub fn create_decoder(&self) -> Result<Decoder> {
        let gateway = serde_json::from_str(&Artifact::GATEWAY.parse_json()["abi"].to_string())?;
        let mut abis = vec![gateway, JsonAbi::parse(STANDARD_FUNCTIONS)?];
        for path in &self.abi {
            let read_abi = || {
                let text = std::fs::read_to_string(path)?;
                let artifact = ContractObject::from_json_with(text.trim_start_matches('\u{feff}'), true)?;
                artifact.abi.context("it has no member \"abi\"")
            };
            abis.push(read_abi().with_context(|| format!("cannot read the ABI in {}", path.display()))?);
        }
        Ok(Decoder(abis))
    }
}

impl Decoder {
    /// Returns `data` as `Name(arguments)`, if it is one of the contracts' errors.
    pub fn decode_error(&self, data: &[u8]) -> Option<String> {
        let (selector, arguments) = data.split_first_chunk()?;
        let error = self.0.iter().flat_map(JsonAbi::errors).find(|error| error.selector() == selector)?;
        Some(format!("{}({})", error.name, format_values(&error.abi_decode_input(arguments).ok()?)))
    }

    /// Returns the name of the function that `input` calls, or else its selector.
    pub fn describe_function(&self, input: &[u8]) -> String {
        let Some(selector) = input.first_chunk::<4>() else { return String::new() };
        let function = self.0.iter().flat_map(JsonAbi::functions).find(|function| function.selector() == selector);
        function.map_or_else(|| hex::encode_prefixed(selector), |function| function.name.clone())
    }
}

fn format_values(values: &[DynSolValue]) -> String {
    Vec::from_iter(values.iter().map(format_value)).join(", ")
}

fn format_value(value: &DynSolValue) -> String {
    match value {
        DynSolValue::Bool(value) => value.to_string(),
        DynSolValue::Int(value, _) => value.to_string(),
        DynSolValue::Uint(value, _) => value.to_string(),
        DynSolValue::Address(value) => value.to_string(),
        DynSolValue::String(value) => format!("{value:?}"),
        DynSolValue::Array(values) | DynSolValue::FixedArray(values) => format!("[{}]", format_values(values)),
        DynSolValue::Tuple(values) => format!("({})", format_values(values)),
        bytes => hex::encode_prefixed(bytes.abi_encode_packed()),
    }
}
