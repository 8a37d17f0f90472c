//! Channels and supply across all chains, as the median of what the nodes report. `interlane audit` proves the same figures.
//!
//! Chains answer at slightly different heights. So consumption is read first and production afterwards, which makes
//! each backlog and each escrow an upper bound that is exact on an idle network.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use interlane_primitives::{Amount, AssetIndex, AssetTotals, ChainId, MintTotals, Registry};
use interlane_rpc_types::{AssetSupply, ChannelCounters, InterlaneApiClient};
use jsonrpsee::http_client::HttpClient;
use serde::Serialize;

use crate::{Client, ClientError};

pub(crate) const MAX_CONCURRENT_REQUESTS: usize = 32;

/// A result that omits the chains that did not answer.
#[derive(Debug)]
pub struct Partial<T> {
    pub value: T,
    pub failures: BTreeMap<ChainId, ClientError>,
}

impl<T> Partial<T> {
    /// Returns the value if it omits nothing, and otherwise the first failure.
    pub fn into_complete(self) -> Result<T, ClientError> {
        self.failures.into_values().next().map_or(Ok(self.value), Err)
    }
}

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
    /// The orders of the asset's issuer keys.
    pub mints: MintTotals,
}

impl Client {
    /// Returns every channel that has carried a message, and whose two chains answer.
    pub async fn list_available_channels(&self) -> Partial<Vec<ChannelSummary>> {
        let Partial { value: earlier, mut failures } = self.query_chains(|chain| self.fetch_counters(chain)).await;
        let later =
            self.query_listed_chains(earlier.keys().copied().collect(), |chain| self.fetch_counters(chain)).await;
        failures.extend(later.failures);
        let [earlier, later] = [earlier, later.value].map(|chains| {
            let counters = chains
                .into_iter()
                .flat_map(|(chain, peers)| peers.into_iter().map(move |entry| ((chain, entry.peer), entry)));
            BTreeMap::from_iter(counters)
        });
        for &(_, peer) in later.keys().filter(|(_, peer)| self.network().find_chain(*peer).is_none()) {
            failures.insert(peer, ClientError::NoEndpoints(peer));
        }
        let mut channels = Vec::new();
        for (&(source, destination), counters) in &later {
            if counters.sent_messages == 0 || failures.contains_key(&destination) {
                continue;
            }
            let sent = counters.sent_messages;
            let returns = later.get(&(destination, source)).map_or(0, |counters| counters.sent_returns);
            let backlog = sent
                .saturating_sub(earlier.get(&(destination, source)).map_or(0, |counters| counters.consumed_messages));
            let return_backlog = returns
                .saturating_sub(earlier.get(&(source, destination)).map_or(0, |counters| counters.consumed_returns));
            channels.push(ChannelSummary { source, destination, sent, backlog, returns, return_backlog });
        }
        Partial { value: channels, failures }
    }

    /// Returns the supply of every asset. The sums need every registered chain, so this fails if one does not answer
    /// or is missing from the network file.
    pub async fn get_supply(&self) -> Result<BTreeMap<AssetIndex, SupplySummary>, ClientError> {
        let fetch_supplies = || async { self.query_chains(|chain| self.fetch_supplies(chain)).await.into_complete() };
        let mut summaries = BTreeMap::<AssetIndex, SupplySummary>::new();
        // The counters wrap, and their differences are exact.
        for AssetSupply { asset, received, returned, .. } in fetch_supplies().await?.into_values().flatten() {
            let summary = summaries.entry(asset).or_default();
            summary.escrow = summary.escrow.wrapping_sub(received).wrapping_sub(returned);
        }
        for (chain, supplies) in fetch_supplies().await? {
            for AssetSupply { asset, issued, minted, burned, sent, received, returned, supply } in supplies {
                let summary = summaries.entry(asset).or_default();
                summary.chains.insert(chain, supply);
                summary.escrow = summary.escrow.wrapping_add(sent);
                if chain == self.network().base.chain_id {
                    summary.deposits = summary.deposits.wrapping_add(sent).wrapping_sub(returned);
                    (summary.withdrawals, summary.mints) = (received, MintTotals { minted, burned });
                } else {
                    summary.deposits = summary.deposits.wrapping_add(issued);
                    summary.rollups = summary.rollups.wrapping_add(supply);
                }
            }
        }
        // Read last, so that it has every chain that the counters include.
        for chain in self.fetch_registry_since(0).await?.chains {
            self.get_endpoints(chain.id)?;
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
        self.get_endpoints(chain)?.find_response(request).await
    }

    /// Returns the registry, with a failure for each of its chains that the network file lacks. If the ledger does not
    /// answer, there is no registry, and the failure is the ledger's.
    pub async fn fetch_available_registry(&self) -> Partial<Option<Registry>> {
        match self.fetch_registry_since(0).await {
            Ok(registry) => {
                let unlisted = registry.chains.iter().filter(|chain| self.network().find_chain(chain.id).is_none());
                let failures = unlisted.map(|chain| (chain.id, ClientError::NoEndpoints(chain.id))).collect();
                Partial { value: Some(registry), failures }
            }
            Err(error) => Partial { value: None, failures: [(self.network().base.chain_id, error)].into() },
        }
    }

    pub(crate) fn list_chains(&self) -> Vec<ChainId> {
        self.network().iter_chains().map(|chain| chain.chain_id).collect()
    }

    /// Runs `query_chain` for every chain of the network file.
    pub(crate) async fn query_chains<T, F>(&self, query_chain: impl Fn(ChainId) -> F) -> Partial<BTreeMap<ChainId, T>>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        self.query_listed_chains(self.list_chains(), query_chain).await
    }

    pub(crate) async fn query_listed_chains<T, F>(
        &self,
        chains: Vec<ChainId>,
        query_chain: impl Fn(ChainId) -> F,
    ) -> Partial<BTreeMap<ChainId, T>>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let query_chain = &query_chain;
        let queries = stream::iter(chains).map(|chain| async move { (chain, query_chain(chain).await) });
        let (mut results, mut partial) = (
            queries.buffer_unordered(MAX_CONCURRENT_REQUESTS),
            Partial { value: BTreeMap::new(), failures: BTreeMap::new() },
        );
        while let Some((chain, result)) = results.next().await {
            match result {
                Ok(value) => drop(partial.value.insert(chain, value)),
                Err(error) => drop(partial.failures.insert(chain, error)),
            }
        }
        partial
    }

    async fn fetch_counters(&self, chain: ChainId) -> Result<Vec<ChannelCounters>, ClientError> {
        let request = |rpc: HttpClient| async move {
            let split_counters = |counters: ChannelCounters| {
                let ChannelCounters { peer, sent_messages, sent_returns, consumed_messages, consumed_returns } =
                    counters;
                (peer, [sent_messages, sent_returns, consumed_messages, consumed_returns])
            };
            Ok(rpc.get_channels().await?.into_iter().map(split_counters).collect())
        };
        let join_counters =
            |(peer, [sent_messages, sent_returns, consumed_messages, consumed_returns]): (_, [u64; 4])| {
                ChannelCounters { peer, sent_messages, sent_returns, consumed_messages, consumed_returns }
            };
        Ok(self.fetch_medians(chain, request).await?.into_iter().map(join_counters).collect())
    }

    async fn fetch_supplies(&self, chain: ChainId) -> Result<Vec<AssetSupply>, ClientError> {
        let request = |rpc: HttpClient| async move {
            let split_supply = |AssetSupply { asset, issued, minted, burned, sent, received, returned, .. }| {
                (asset, [issued, minted, burned, sent, received, returned])
            };
            Ok(rpc.get_supply().await?.into_iter().map(split_supply).collect())
        };
        let join_supply = |(asset, [issued, minted, burned, sent, received, returned]): (_, [Amount; 6])| {
            let own_supply = MintTotals { minted, burned }.adjust_supply(issued);
            let supply = AssetTotals { asset, sent, received, returned }.compute_supply(own_supply);
            AssetSupply { asset, issued, minted, burned, sent, received, returned, supply }
        };
        Ok(self.fetch_medians(chain, request).await?.into_iter().map(join_supply).collect())
    }

    /// Returns the median of each unproved counter, over endpoints that claim to serve `chain` of this network.
    async fn fetch_medians<K: Copy + Ord, V: Copy + Ord + Default, F, const N: usize>(
        &self,
        chain: ChainId,
        request: impl Fn(HttpClient) -> F,
    ) -> Result<BTreeMap<K, [V; N]>, ClientError>
    where
        F: Future<Output = Result<BTreeMap<K, [V; N]>, ClientError>>,
    {
        let request = &request;
        let fetch_vote = |rpc: HttpClient| async move {
            let (identity, counters) = tokio::join!(self.check_identity(&rpc, chain), request(rpc.clone()));
            identity.and(counters)
        };
        Ok(compute_medians(&self.get_endpoints(chain)?.fetch_votes(are_counters_at_most, fetch_vote).await?))
    }
}

/// Returns whether `limits` has every entry of `vote`, with no lower counter.
fn are_counters_at_most<K: Ord, V: Ord, const N: usize>(
    vote: &BTreeMap<K, [V; N]>,
    limits: &BTreeMap<K, [V; N]>,
) -> bool {
    vote.iter().all(|(key, counters)| {
        limits.get(key).is_some_and(|limits| counters.iter().zip(limits).all(|(counter, limit)| counter <= limit))
    })
}

/// Returns the upper median of each counter of `votes`. A missing entry counts as zeros, and one that most votes lack is omitted.
fn compute_medians<K: Copy + Ord, V: Copy + Ord + Default, const N: usize>(
    votes: &[BTreeMap<K, [V; N]>],
) -> BTreeMap<K, [V; N]> {
    let compute_entry = |key: &K| {
        let mut entries = Vec::from_iter(votes.iter().map(|vote| vote.get(key).copied()));
        let mut medians = [V::default(); N];
        for (index, median) in medians.iter_mut().enumerate() {
            entries.sort_by_key(|entry| entry.map(|counters| counters[index]));
            *median = entries[votes.len() / 2]?[index];
        }
        Some((*key, medians))
    };
    votes.iter().flat_map(BTreeMap::keys).filter_map(compute_entry).collect()
}
