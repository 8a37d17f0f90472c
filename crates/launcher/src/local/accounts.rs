//! The funded accounts of every devnet. Their private keys are public.

use interlane_execution::{AccountGroup, Allocation, Wallet};
use interlane_primitives::{Amount, AssetIndex, hash_value};
use interlane_rpc_types::AccountEntry;

use super::create_asset;

const ACCOUNT_COUNT: u32 = 20;
/// Each account's balance of every asset on every chain, in whole units.
const INITIAL_UNITS: Amount = 1_000_000;

/// Returns the accounts.
pub fn list_devnet_accounts() -> Vec<AccountEntry> {
    let create_account = |index: u32| {
        let private_key = hash_value("devnet-account", &index);
        let wallet = Wallet::from_private_key(private_key).expect("these fixed hashes are valid scalars");
        AccountEntry { address: wallet.address(), private_key }
    };
    (0..ACCOUNT_COUNT).map(create_account).collect()
}

/// Returns the allocation that funds the accounts with the first `asset_count` local assets.
pub fn create_devnet_allocation(asset_count: usize) -> Allocation {
    let get_balance =
        |index| (AssetIndex(index as u16), INITIAL_UNITS * Amount::pow(10, create_asset(index).decimals.into()));
    let addresses = list_devnet_accounts().iter().map(|account| account.address).collect();
    Allocation::new(vec![AccountGroup::new(addresses, (0..asset_count).map(get_balance).collect())])
}
