//! Streams the accounts of a geth genesis, a geth or reth dump, an anvil state, or a bare map of accounts.

use std::fmt;
use std::io::{BufReader, Read};

use alloy_primitives::{Bytes, U64, U256};
use interlane_primitives::{Address, Hash};
use serde::de::{DeserializeSeed, Error, IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_with::{Map, serde_as};

/// One account, as the file states it.
#[derive(Default)]
pub struct DumpAccount {
    pub balance: U256,
    pub nonce: u64,
    pub code: Bytes,
    pub storage: Vec<(Hash, Hash)>,
    pub code_hash: Option<Hash>,
    pub storage_root: Option<Hash>,
}

/// What the file states beside its accounts.
#[derive(Default)]
pub struct DumpHeader {
    pub chain_id: Option<u64>,
    pub state_root: Option<Hash>,
    pub block_number: Option<u64>,
}

type AccountSink<'a> = dyn FnMut(Address, DumpAccount) -> Result<(), String> + 'a;

/// Calls `add_account` for each account of `input`, which is one JSON object or a sequence of them.
pub fn read_dump(input: impl Read, add_account: &mut AccountSink) -> serde_json::Result<DumpHeader> {
    // A byte order mark selects UTF-16, which PowerShell's redirection writes.
    let input = encoding_rs_io::DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
    let mut deserializer = serde_json::Deserializer::from_reader(BufReader::with_capacity(1 << 20, input));
    let mut header = DumpHeader::default();
    while deserializer.end().is_err() {
        ObjectReader { header: &mut header, add_account, address: None }.deserialize(&mut deserializer)?;
    }
    Ok(header)
}

/// A storage slot or value: hexadecimal, with or without its prefix and its leading zeros.
struct Word(Hash);

impl<'de> Deserialize<'de> for Word {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        let word = U256::from_str_radix(text.strip_prefix("0x").unwrap_or(&text), 16);
        Ok(Self(word.map_err(|error| D::Error::custom(format!("invalid storage word {text:?}: {error}")))?.into()))
    }
}

#[serde_as]
#[derive(Deserialize)]
struct Storage(#[serde_as(as = "Map<_, _>")] Vec<(Word, Word)>);

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct ChainConfig {
    chain_id: Option<U64>,
}

/// Reads an account, or an object that holds accounts. The formats share no key with two meanings but `root`.
struct ObjectReader<'a, 'b> {
    header: &'a mut DumpHeader,
    add_account: &'a mut AccountSink<'b>,
    /// The key whose value the object is, if that is an address.
    address: Option<Address>,
}

impl<'de> DeserializeSeed<'de> for ObjectReader<'_, '_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_map(self)
    }
}

impl<'de> Visitor<'de> for ObjectReader<'_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON object with accounts")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        const MISSING_ADDRESS: &str = "an account has no address; dump a node that has synced with --cache.preimages";
        let Self { header, add_account, mut address } = self;
        let (mut account, mut has_balance) = (DumpAccount::default(), false);
        while let Some(key) = map.next_key::<String>()? {
            match key.as_str() {
                "address" => address = map.next_value::<Option<Address>>()?.or(address),
                "balance" => (account.balance, has_balance) = (map.next_value()?, true),
                "nonce" => account.nonce = map.next_value::<Option<U64>>()?.unwrap_or_default().to(),
                "code" => account.code = map.next_value::<Option<Bytes>>()?.unwrap_or_default(),
                "storage" => {
                    let slots = map.next_value::<Option<Storage>>()?.into_iter().flat_map(|storage| storage.0);
                    account.storage = slots.map(|(slot, value)| (slot.0, value.0)).collect();
                }
                "codeHash" => account.code_hash = map.next_value()?,
                "root" => account.storage_root = map.next_value()?,
                "config" => header.chain_id = map.next_value::<ChainConfig>()?.chain_id.map(|id| id.to()),
                "number" | "best_block_number" => {
                    header.block_number = map.next_value::<Option<U64>>()?.map(|number| number.to())
                }
                "alloc" | "accounts" | "result" => {
                    map.next_value_seed(ObjectReader { header, add_account, address: None })?
                }
                _ if key.starts_with("pre(") => return Err(A::Error::custom(MISSING_ADDRESS)),
                _ => match key.parse() {
                    Ok(address) => map.next_value_seed(ObjectReader { header, add_account, address: Some(address) })?,
                    Err(error) if key.starts_with("0x") || key.bytes().all(|byte| byte.is_ascii_hexdigit()) => {
                        return Err(A::Error::custom(format!("invalid address {key:?}: {error}")));
                    }
                    Err(_) => drop(map.next_value::<IgnoredAny>()?),
                },
            }
        }
        match address {
            Some(address) => {
                add_account(address, account).map_err(|cause| A::Error::custom(format!("account {address}: {cause}")))
            }
            None if has_balance => Err(A::Error::custom(MISSING_ADDRESS)),
            None => {
                header.state_root = account.storage_root.or(header.state_root);
                Ok(())
            }
        }
    }
}
