//! The read replicas that take the wallets' requests.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use interlane_primitives::ChainId;

/// The endpoints of each rollup that has replicas.
pub type ReplicaUrls = BTreeMap<ChainId, Vec<String>>;

/// Sorts `urls` by rollup. One that does not end in a chain id serves all of `rollups`.
pub fn group_replica_urls(urls: &[String], rollups: &[ChainId]) -> Result<ReplicaUrls> {
    let mut groups = ReplicaUrls::new();
    for url in urls.iter().map(|url| url.trim_end_matches('/')) {
        match url.rsplit('/').next().and_then(|segment| segment.parse().ok()).map(ChainId) {
            Some(chain) => {
                ensure!(rollups.contains(&chain), "--replica {url} names chain {chain}, which is not a rollup");
                groups.entry(chain).or_default().push(url.into());
            }
            None => rollups.iter().for_each(|chain| groups.entry(*chain).or_default().push(format!("{url}/{chain}"))),
        }
    }
    Ok(groups)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn url_serves_its_rollup_or_all() {
        let rollups = [ChainId(7), ChainId(8)];
        let groups = group_replica_urls(&["http://a:1/".into(), "http://b:1/8".into()], &rollups).unwrap();
        assert_eq!(groups[&ChainId(7)], ["http://a:1/7"]);
        assert_eq!(groups[&ChainId(8)], ["http://a:1/8", "http://b:1/8"]);
        assert!(group_replica_urls(&["http://b:1/9".into()], &rollups).is_err());
    }
}
