//! An order file: the JSON of `eth_signTypedData_v4`, which any wallet can sign, with the signatures so far.

use std::collections::BTreeMap;
use std::path::Path;

use alloy_primitives::{Bytes, Signature, U256};
use alloy_sol_types::{SolCall, SolStruct};
use anyhow::{Context, Result, ensure};
use interlane_client::NetworkFile;
use interlane_client::parse::format_amount;
use interlane_client::text::escape_text;
use interlane_execution::abi::{IIssuer, TOKEN_DOMAIN_VERSION, create_token_domain, recover_signer};
use interlane_launcher::files;
use interlane_primitives::{Address, Amount, AssetSpec, ChainId, Hash};
use interlane_rpc_types::AssetEntry;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use serde_with::{DisplayFromStr, serde_as};

use crate::wallet::format::format_time;

#[serde_as]
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum Action {
    Mint {
        to: Address,
        #[serde_as(as = "DisplayFromStr")]
        amount: Amount,
    },
    Burn {
        from: Address,
        #[serde_as(as = "DisplayFromStr")]
        amount: Amount,
    },
    SetIssuerKeys {
        signers: Vec<Address>,
        threshold: u16,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Message {
    #[serde(flatten)]
    pub action: Action,
    pub nonce: u64,
    /// In seconds since 1970.
    pub deadline: u64,
    pub network_id: Hash,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Domain {
    pub name: String,
    pub chain_id: ChainId,
    pub verifying_contract: Address,
}

#[derive(Serialize, Deserialize)]
pub struct Order {
    pub domain: Domain,
    pub message: Message,
    /// By signer.
    pub signatures: BTreeMap<Address, Bytes>,
}

/// What follows from an order's type.
struct Encoding {
    /// As EIP-712 writes it: `Name(type name,...)`.
    type_text: String,
    digest: Hash,
    call: Vec<u8>,
}

impl Order {
    /// Refuses a file that another wallet would read as a different order, and one for another network than `network`.
    pub fn read(path: &Path, network: &NetworkFile) -> Result<Self> {
        let (actual, name): (Value, _) = (files::read_json(path)?, path.display());
        let order = Self::deserialize(&actual).with_context(|| format!("{name} is not an order"))?;
        let expected = order.to_json();
        for pointer in ["/types", "/primaryType", "/domain/version"] {
            ensure!(
                actual.pointer(pointer) == expected.pointer(pointer),
                "{pointer} of {name} does not match its message"
            );
        }
        let (expected, actual) = (network.genesis.compute_network_id().0, order.message.network_id);
        ensure!(actual == expected, "{name} is for network {actual}, expected {expected}");
        let (expected, actual) = (network.base.chain_id, order.domain.chain_id);
        ensure!(actual == expected, "{name} is for chain {actual}, expected the base ledger {expected}");
        for (&signer, signature) in &order.signatures {
            let is_valid = recover_signer(order.compute_digest(), signature) == Some(signer);
            ensure!(is_valid, "{name} has changed since {signer} signed it");
        }
        Ok(order)
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        Ok(files::write_json(path, &self.to_json())?)
    }

    pub fn compute_digest(&self) -> Hash {
        self.encode().digest
    }

    /// Returns the input of the token's call.
    pub fn encode_call(&self) -> Bytes {
        self.encode().call.into()
    }

    /// Adds `signature` in the form that the token takes, and returns its signer.
    pub fn add_signature(&mut self, signature: Signature) -> Result<Address> {
        let bytes = Bytes::from(signature.normalized_s().as_bytes());
        let signer = recover_signer(self.compute_digest(), &bytes).context("the signature is invalid")?;
        self.signatures.insert(signer, bytes);
        Ok(signer)
    }

    /// Describes the signed fields. The symbol and the decimals come from `assets`, and never from the order.
    pub fn describe(&self, assets: &[AssetEntry]) -> String {
        let token = self.domain.verifying_contract;
        let asset = assets.iter().find(|asset| asset.address == token);
        let name = asset.map_or_else(|| format!("token {token}"), |asset| escape_text(&asset.symbol));
        let format_quantity = |amount| match asset {
            Some(asset) => format!("{} {name}", format_amount(amount, asset.decimals)),
            None => format!("{amount} of the smallest unit of {name}"),
        };
        let action = match &self.message.action {
            &Action::Mint { to, amount } => format!("mint {} to {to}", format_quantity(amount)),
            &Action::Burn { from, amount } => format!("burn {} of {from}", format_quantity(amount)),
            Action::SetIssuerKeys { signers, threshold } => {
                format!("give {name} the issuer keys {}, of which {threshold} must sign", join_addresses(signers))
            }
        };
        let deadline = format_time(self.message.deadline.saturating_mul(1000));
        format!("Order {}, valid until {deadline}: {action}.", self.message.nonce)
    }

    fn to_json(&self) -> Value {
        let describe_type = |text: &str| {
            let (name, fields) = text.trim_end_matches(')').split_once('(').expect("a type has fields");
            let fields = fields.split(',').filter_map(|field| field.split_once(' '));
            (name.to_owned(), Vec::from_iter(fields.map(|(kind, name)| json!({ "name": name, "type": kind }))))
        };
        let (mut value, message_type) = (json!(self), describe_type(&self.encode().type_text));
        value["domain"]["version"] = json!(TOKEN_DOMAIN_VERSION);
        value["primaryType"] = json!(message_type.0);
        value["types"] = json!(BTreeMap::from([describe_type(&self.create_domain().encode_type()), message_type]));
        value
    }

    fn create_domain(&self) -> alloy_sol_types::Eip712Domain {
        let (name, address) = (self.domain.name.clone(), self.domain.verifying_contract);
        create_token_domain(self.domain.chain_id, &AssetSpec { name, address, ..AssetSpec::default() })
    }

    fn encode(&self) -> Encoding {
        let (nonce, deadline) = (U256::from(self.message.nonce), U256::from(self.message.deadline));
        let (network_id, signatures) = (self.message.network_id, self.signatures.values().cloned().collect());
        match self.message.action {
            Action::Mint { to, amount } => {
                let order = IIssuer::Mint { to, amount: U256::from(amount), nonce, deadline, networkId: network_id };
                self.encode_typed(&order.clone(), &IIssuer::mintCall { order, signatures })
            }
            Action::Burn { from, amount } => {
                let order = IIssuer::Burn { from, amount: U256::from(amount), nonce, deadline, networkId: network_id };
                self.encode_typed(&order.clone(), &IIssuer::burnCall { order, signatures })
            }
            Action::SetIssuerKeys { ref signers, threshold } => {
                let signers = signers.clone();
                let order = IIssuer::SetIssuerKeys { signers, threshold, nonce, deadline, networkId: network_id };
                self.encode_typed(&order.clone(), &IIssuer::setIssuerKeysCall { order, signatures })
            }
        }
    }

    fn encode_typed<T: SolStruct>(&self, order: &T, call: &impl SolCall) -> Encoding {
        let digest = order.eip712_signing_hash(&self.create_domain());
        Encoding { type_text: T::eip712_encode_type().into(), digest, call: call.abi_encode() }
    }
}

pub fn join_addresses(addresses: &[Address]) -> String {
    Vec::from_iter(addresses.iter().map(Address::to_string)).join(" ")
}
