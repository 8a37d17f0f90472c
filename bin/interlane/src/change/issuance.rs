//! Waits for the ledger to issue an added asset, so that the next command finds the issuer's balance.

use std::time::Duration;

use anyhow::Context;
use interlane_follower::BaseClient;
use interlane_primitives::{ChainIndex, Height, RegistryChange, RegistryOperation};
use interlane_wire::base::ChainFilter;

/// Returns once the supply of every asset that `change` added at `height` is under a finalized commitment.
pub(super) async fn wait_for_issuance(
    client: &BaseClient,
    change: &RegistryChange,
    height: Height,
    timeout: Duration,
) -> anyhow::Result<()> {
    let issues_supply = |operation: &RegistryOperation| matches!(operation, RegistryOperation::AddAsset(asset) if asset.issued_amount > 0);
    if !change.operations.iter().any(issues_supply) {
        return Ok(());
    }
    let result = tokio::time::timeout(timeout, wait_for_ledger_block(client, height)).await;
    result.with_context(|| {
        format!("the change is applied, but the base ledger has not issued the supply after {timeout:?}")
    })?
}

/// Waits for a finalized commitment to a ledger block that is anchored at or above `height`.
async fn wait_for_ledger_block(client: &BaseClient, height: Height) -> anyhow::Result<()> {
    let mut feed = client.follow_latest(ChainFilter::Only([ChainIndex::LEDGER].into_iter().collect()), false).await;
    let mut block_number: Option<u64> = None;
    loop {
        let record = feed.view().get_finalized_record(ChainIndex::LEDGER).context("the feed lacks the ledger")?;
        block_number = block_number.or((record.input.anchor.height >= height).then_some(record.input.number));
        if block_number.is_some_and(|number| record.commitment.block_number >= number) {
            return Ok(());
        }
        feed.next().await?;
    }
}
