//! Channels and supply across all chains, as the nodes report them. `interlane audit` proves the same figures.
//!
//! Chains answer at slightly different heights. So consumption is read first and production afterwards, which makes
//! each backlog and each escrow an upper bound that is exact on an idle network.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use interlane_api::{AssetSupply, InterlaneApiClient};
use interlane_primitives::{Amount, AssetIndex, ChainId};
use jsonrpsee::http_client::HttpClient;
use serde::Serialize;

use crate::{Client, ClientError};

pub(crate) const MAX_CONCURRENT_REQUESTS: usize = 32;

/// The finalized counters of one channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct ChannelSummary {
    pub source: ChainId,
    pub destination: ChainId,
    pub sent: u64,
    /// Sent messages that the destination has not consumed.
    pub backlog: u64,
    /// Messages that expired or reverted.
    pub returns: u64,
    /// Returns that the source has not paid.
    pub return_backlog: u64,
}

/// Where one asset is.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SupplySummary {
    /// By chain, the ledger included.
    pub chains: BTreeMap<ChainId, Amount>,
    /// The sum over all rollups.
    pub rollups: Amount,
    /// Debited on one chain and not yet credited on any.
    pub escrow: Amount,
    /// The rollups' genesis balances, plus what the ledger sent and did not get back.
    pub deposits: Amount,
    /// What the ledger received.
    pub withdrawals: Amount,
}

impl Client {
    /// Returns every channel that has carried a message.
    pub async fn list_channels(&self) -> Result<Vec<ChannelSummary>, ClientError> {
        let fetch_counters = async || {
            let chains = self.query_chains(|rpc| async move { Ok(rpc.get_channels().await?) }).await?.into_iter();
            let counters =
                chains.flat_map(|(chain, peers)| peers.into_iter().map(move |entry| ((chain, entry.peer), entry)));
            Ok::<BTreeMap<_, _>, ClientError>(counters.collect())
        };
        let (earlier, later) = (fetch_counters().await?, fetch_counters().await?);
        let mut channels = Vec::new();
        for (&(source, destination), counters) in later.iter().filter(|(_, counters)| counters.sent_messages > 0) {
            let sent = counters.sent_messages;
            let returns = later.get(&(destination, source)).map_or(0, |counters| counters.sent_returns);
            let backlog = sent
                .saturating_sub(earlier.get(&(destination, source)).map_or(0, |counters| counters.consumed_messages));
            let return_backlog = returns
                .saturating_sub(earlier.get(&(source, destination)).map_or(0, |counters| counters.consumed_returns));
            channels.push(ChannelSummary { source, destination, sent, backlog, returns, return_backlog });
        }
        Ok(channels)
    }

    /// Returns the supply of every asset.
    pub async fn get_supply(&self) -> Result<BTreeMap<AssetIndex, SupplySummary>, ClientError> {
        let fetch_supplies = || self.query_chains(|rpc| async move { Ok(rpc.get_supply().await?) });
        let mut summaries = BTreeMap::<AssetIndex, SupplySummary>::new();
        // The counters wrap, and their differences are exact.
        for AssetSupply { asset, received, returned, .. } in fetch_supplies().await?.into_values().flatten() {
            let summary = summaries.entry(asset).or_default();
            summary.escrow = summary.escrow.wrapping_sub(received).wrapping_sub(returned);
        }
        for (chain, supplies) in fetch_supplies().await? {
            for AssetSupply { asset, issued, sent, received, returned, supply } in supplies {
                let summary = summaries.entry(asset).or_default();
                summary.chains.insert(chain, supply);
                summary.escrow = summary.escrow.wrapping_add(sent);
                if chain == self.network().base.chain_id {
                    summary.deposits = summary.deposits.wrapping_add(sent).wrapping_sub(returned);
                    summary.withdrawals = received;
                } else {
                    summary.deposits = summary.deposits.wrapping_add(issued);
                    summary.rollups = summary.rollups.wrapping_add(supply);
                }
            }
        }
        Ok(summaries)
    }

    /// Sends any `request` to the endpoints of `chain`, and returns the first result that is not `None`.
    pub async fn query_nodes<T, F>(
        &self,
        chain: ChainId,
        request: impl Fn(HttpClient) -> F,
    ) -> Result<Option<T>, ClientError>
    where
        F: Future<Output = Result<Option<T>, ClientError>>,
    {
        self.get_endpoints(chain)?.find_answer(request).await
    }

    pub(crate) fn list_chains(&self) -> Vec<ChainId> {
        self.network().iter_chains().map(|chain| chain.chain_id).collect()
    }

    pub(crate) async fn query_chains<T, F>(
        &self,
        request: impl Fn(HttpClient) -> F + Copy,
    ) -> Result<BTreeMap<ChainId, T>, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let query_chain = |chain| async move { Ok((chain, self.get_endpoints(chain)?.fetch_answer(request).await?)) };
        stream::iter(self.list_chains()).map(query_chain).buffer_unordered(MAX_CONCURRENT_REQUESTS).try_collect().await
    }
}
