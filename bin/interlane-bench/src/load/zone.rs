//! The clients of one zone. They send their own operations, and see outcomes only through their own connections.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::ChainIndex;
use interlane_rpc_types::NetworkFile;

use super::endpoints::ChainEndpoints;
use super::wallet::WalletProcesses;
use crate::links::LinkDelay;

/// How the clients of one zone reach one endpoint.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Route {
    /// For wallets, which apply the delay and the partitions themselves. A proxy would triple their descriptors.
    pub url: String,
    /// For every other client.
    pub proxy_url: String,
    pub delay: LinkDelay,
}

impl Route {
    /// Returns the route to `url` without a delay or a proxy.
    pub fn for_direct_url(url: &str) -> Self {
        Self { url: url.to_owned(), proxy_url: url.to_owned(), delay: LinkDelay::default() }
    }
}

/// The clients of one zone.
pub struct ClientZone {
    pub index: usize,
    /// By chain index, the nearest endpoint first. Equally near ones keep the network's order.
    pub routes: Vec<Vec<Route>>,
    /// The endpoints of `routes`.
    pub chains: Vec<Arc<ChainEndpoints>>,
    /// Present if the clients are wallets.
    pub wallet_processes: Option<WalletProcesses>,
}

impl ClientZone {
    /// Returns the clients in zone `index`, without wallets. They reach each URL of `network` by `find_route`.
    pub fn new(index: usize, network: &NetworkFile, find_route: impl Fn(&str) -> Route) -> Self {
        let (routes, chains) = (0..)
            .zip(network.iter_chains())
            .map(|(chain_index, entry)| {
                let mut routes = Vec::from_iter(entry.rpc_urls.iter().map(|url| find_route(url)));
                routes.sort_by(|left, right| {
                    let get_distance_ms = |route: &Route| route.delay.rtt_ms + route.delay.jitter_ms / 2.0;
                    get_distance_ms(left).total_cmp(&get_distance_ms(right))
                });
                let urls = Vec::from_iter(routes.iter().map(|route| route.proxy_url.clone()));
                (routes, Arc::new(ChainEndpoints::new(ChainIndex(chain_index), entry.chain_id, &urls)))
            })
            .unzip();
        Self { index, routes, chains, wallet_processes: None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{create_network_file, load_workload};

    #[test]
    fn nearest_endpoint_comes_first_and_ties_keep_their_order() {
        let network = create_network_file(&load_workload("smoke", &[]).unwrap());
        let urls = &network.rollups[0].rpc_urls;
        let zone = ClientZone::new(0, &network, |url| {
            let rtt_ms =
                urls.iter().position(|other| other == url).map_or(0.0, |index| [80.0, 100.0, 0.0, 80.0][index]);
            Route { delay: LinkDelay { rtt_ms, jitter_ms: 0.0 }, ..Route::for_direct_url(url) }
        });
        assert_eq!(zone.chains[1].urls, [2, 0, 3, 1].map(|index| urls[index].clone()));
    }
}
