//! Mistakes that no registry may gain from rules version 2 on: values that are ambiguous, unreachable or lose funds.
//!
//! Each is described by one line that stays the same while the mistake does, so that a change can be told from its past.
//! Text is compared in ASCII only, because Unicode's tables differ between compilers.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use curve25519_dalek::edwards::CompressedEdwardsY;
use interlane_primitives::limits::MAX_SAFE_INTEGER;
use interlane_primitives::{Address, Feature, NodeId, Registry, RulesVersion, is_reserved_address};

/// One whole unit with more decimals would exceed `MAX_SUPPLY`.
const MAX_DECIMALS: u8 = 36;
/// Commands read these after an amount as units of the native asset.
const NATIVE_UNITS: [&str; 3] = ["wei", "gwei", "ether"];
/// Commands read this as the native asset's symbol.
const NATIVE_ALIAS: &str = "native";
/// Commands read these as the ledger's name.
const LEDGER_ALIASES: [&str; 2] = ["base", "ledger"];

/// Returns whether `host` is a DNS name, or an IP address that a peer can connect to.
pub fn is_reachable_host(host: &str) -> bool {
    if let Ok(ip) = host.parse::<IpAddr>() {
        return !ip.is_unspecified() && !ip.is_multicast();
    }
    let is_label = |label: &str| {
        !label.is_empty() && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    };
    let mut labels = host.trim_end_matches('.').split('.');
    // A numeric last label is a mistyped IPv4 address.
    labels.clone().all(is_label) && labels.next_back().is_some_and(|label| !is_decimal(label))
}

/// Returns whether `host` names the machine that resolves it.
pub fn is_loopback_host(host: &str) -> bool {
    host.eq_ignore_ascii_case("localhost") || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// Returns the host, in a canonical form, and the port of a registered `node`.
pub(crate) fn get_endpoint(registry: &Registry, node: NodeId) -> (String, u16) {
    let (host, port) = registry.addresses.get(&node).and_then(|address| address.rsplit_once(':')).unwrap_or_default();
    let host = host.strip_prefix('[').and_then(|host| host.strip_suffix(']')).unwrap_or(host);
    let name = || host.trim_end_matches('.').to_ascii_lowercase();
    (host.parse().map_or_else(|_| name(), |ip: IpAddr| ip.to_canonical().to_string()), port.parse().unwrap_or(0))
}

/// Describes every mistake that `version` knows in `registry`, which has passed the checks of rules version 1.
pub(crate) fn list_defects(registry: &Registry, version: RulesVersion) -> Vec<String> {
    let mut defects = Vec::new();
    add_node_defects(registry, &mut defects);
    add_chain_defects(registry, &mut defects);
    add_asset_defects(registry, &mut defects);
    if version.has(Feature::StrictRegistryChecks) {
        add_symbol_defects(registry, &mut defects);
        let keys = registry.governors.iter().chain(registry.addresses.keys()).filter(|key| has_small_order(key));
        defects.extend(keys.map(|key| format!("anyone can sign for {key}, which is an Ed25519 key of small order")));
    }
    defects
}

fn add_node_defects(registry: &Registry, defects: &mut Vec<String>) {
    for key in registry.governors.iter().chain(registry.addresses.keys()) {
        // The zero key has a small order, so anyone can sign for it.
        if key.0.is_zero() || key.to_public_key().is_none() {
            defects.push(format!("{key} is not a usable Ed25519 public key"));
        }
    }
    for (&node, address) in &registry.addresses {
        let (host, port) = get_endpoint(registry, node);
        if port == 0 || !is_reachable_host(&host) {
            defects.push(format!("address {address:?} of node {node} is not a reachable host and port"));
        }
    }
    for (node, member) in registry.rules.membership.key_holders.iter().filter(|(_, member)| !is_plain_text(member)) {
        defects.push(format!("member {member:?} of node {node} has an invisible character, or a space at one end"));
    }
    // A retired key keeps its address, which its successor may use.
    let chain_nodes = registry.chains.iter().flat_map(|chain| chain.operators.iter().chain(&chain.verifiers));
    let active_nodes =
        BTreeSet::from_iter(chain_nodes.chain(&registry.sequencers).chain(registry.storage_groups.iter().flatten()));
    let is_local = registry.validators().iter().any(|&node| is_loopback_host(&get_endpoint(registry, node).0));
    let mut owners = BTreeMap::new();
    for &node in active_nodes {
        let (host, port) = get_endpoint(registry, node);
        if is_loopback_host(&host) != is_local {
            defects.push(format!(
                "node {node} and the validators cannot reach each other: only one has a loopback address"
            ));
        }
        if let Some(other) = owners.insert((host.clone(), port), node) {
            defects.push(format!("nodes {other} and {node} both have port {port} of {host}"));
        }
    }
}

fn add_chain_defects(registry: &Registry, defects: &mut Vec<String>) {
    let mut ids_by_name = BTreeMap::new();
    for (index, chain) in registry.chains.iter().enumerate() {
        let (id, name) = (chain.id, &chain.name);
        let mut report = |cause: String| defects.push(format!("chain {id} ({name:?}): {cause}"));
        if id.0 > MAX_SAFE_INTEGER {
            report(format!("its id exceeds {MAX_SAFE_INTEGER}, the largest that JavaScript wallets can hold"));
        }
        // Commands ignore case and separators in a chain's name, and also take an id.
        let key = name
            .to_ascii_lowercase()
            .replace(|character: char| character.is_ascii() && !character.is_ascii_alphanumeric(), "");
        let is_hexadecimal =
            key.strip_prefix("0x").is_some_and(|digits| digits.bytes().all(|byte| byte.is_ascii_hexdigit()));
        if !is_plain_text(name) {
            report("its name has an invisible character, or a space at one end".into());
        } else if is_decimal(&key) || is_hexadecimal {
            report("its name has no letter, or reads as a chain id".into());
        } else if index > 0 && LEDGER_ALIASES.contains(&&*key) {
            report("its name is reserved for the ledger".into());
        }
        if let Some(other) = ids_by_name.insert(key, id) {
            report(format!("its name differs from that of chain {other} only in case or separators"));
        }
        if is_reserved_address(chain.fee_account) {
            report(format!("nobody can spend from its fee account {}", chain.fee_account));
        }
    }
}

fn add_asset_defects(registry: &Registry, defects: &mut Vec<String>) {
    let mut indexes_by_symbol = BTreeMap::new();
    for (index, asset) in registry.assets.iter().enumerate() {
        let mut report = |cause: String| defects.push(format!("asset {index} ({:?}): {cause}", asset.symbol));
        let key = asset.symbol.to_ascii_lowercase();
        if !is_plain_text(&asset.symbol) || !is_plain_text(&asset.name) {
            report("its symbol or name has an invisible character, or a space at one end".into());
        } else if key.parse::<Address>().is_ok() || (index > 0 && NATIVE_UNITS.contains(&&*key)) {
            report("its symbol reads as an address or as a unit of the native asset".into());
        }
        if let Some(other) = indexes_by_symbol.insert(key, index) {
            report(format!("asset {other} has the same symbol, ignoring case"));
        }
        if asset.decimals > MAX_DECIMALS {
            report(format!("decimals is {}, expected at most {MAX_DECIMALS}", asset.decimals));
        }
        if asset.issued_amount > 0 && is_reserved_address(asset.issuer) {
            report(format!("nobody can spend from its issuer {}", asset.issuer));
        }
    }
}

/// A symbol follows a number in commands, and is all that a wallet shows of an asset.
fn add_symbol_defects(registry: &Registry, defects: &mut Vec<String>) {
    for (index, asset) in registry.assets.iter().enumerate() {
        let key = asset.symbol.to_ascii_lowercase();
        let exponent = key.strip_prefix('e').unwrap_or_default().trim_start_matches(['+', '-']);
        let cause = if !key.bytes().all(|byte| byte.is_ascii_graphic()) {
            "has a space or a character outside ASCII, so it can look like another"
        } else if key.starts_with(|character: char| character.is_ascii_digit() || ".,_".contains(character))
            || exponent.starts_with(|character: char| character.is_ascii_digit())
        {
            "reads as a part of the number before it"
        } else if index > 0 && key == NATIVE_ALIAS {
            "is reserved for the native asset"
        } else {
            continue;
        };
        defects.push(format!("asset {index} ({:?}): its symbol {cause}", asset.symbol));
    }
}

fn has_small_order(key: &NodeId) -> bool {
    CompressedEdwardsY(key.0.0).decompress().is_some_and(|point| point.is_small_order())
}

fn is_decimal(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Refuses control characters, spaces other than U+0020, and characters that have no width or reorder text.
fn is_plain_text(text: &str) -> bool {
    let is_invisible = |character: char| {
        character.is_control()
            || matches!(character, '\u{a0}' | '\u{ad}' | '\u{61c}' | '\u{2000}'..='\u{200f}' | '\u{2028}'..='\u{202f}')
            || matches!(character, '\u{205f}'..='\u{206f}' | '\u{3000}' | '\u{feff}' | '\u{e0000}'..='\u{e007f}')
    };
    text.trim_matches(' ') == text && !text.contains(is_invisible)
}
