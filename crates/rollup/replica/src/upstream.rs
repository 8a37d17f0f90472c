//! Chooses the replica that this one follows.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use interlane_network::Network;
use interlane_primitives::NodeId;
use interlane_rollup::RollupHandle;
use serde_with::{DeserializeFromStr, SerializeDisplay};
use tracing::warn;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// An upstream without a connection for this long is replaced.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// So is one under which the replica is unready and finalizes nothing for this long. The time doubles with each such
/// change, up to the second value, so that the download of a large snapshot eventually finishes.
const STALL_TIMEOUTS: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(1024));
/// So is one under which forwarded transactions time out this often within the window.
const MAX_SUBMISSION_TIMEOUTS: usize = 3;
const SUBMISSION_TIMEOUT_WINDOW: Duration = Duration::from_secs(120);

/// A replica's peer listener, written as `KEY@HOST:PORT`.
#[derive(Clone, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub struct Upstream {
    pub id: NodeId,
    pub address: String,
}

/// The text is not an [`Upstream`].
#[derive(Debug, thiserror::Error)]
#[error("expected KEY@HOST:PORT, as the upstream replica prints it when it starts; actual {0:?}")]
pub struct ParseUpstreamError(String);

impl FromStr for Upstream {
    type Err = ParseUpstreamError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (key, address) = text.trim().split_once('@')?;
            let (host, port) = address.rsplit_once(':')?;
            port.parse::<u16>().ok().filter(|&port| port > 0 && !host.is_empty())?;
            Some(Self { id: NodeId(key.parse().ok()?), address: address.into() })
        };
        parse().ok_or_else(|| ParseUpstreamError(text.into()))
    }
}

impl fmt::Display for Upstream {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}@{}", self.id, self.address)
    }
}

/// Sends all of `network`'s later requests to `upstream`.
pub fn connect_upstream(network: &Network, upstream: &Upstream) {
    network.set_address(upstream.id, &upstream.address);
    network.set_upstream(upstream.id);
}

/// Moves to the next of `upstreams` whenever the current one, at first the first, is unreachable or of no use.
pub(crate) async fn supervise_upstreams(rollup: RollupHandle, upstreams: Vec<Upstream>) {
    let mut stall_timeout = STALL_TIMEOUTS.0;
    for (current, next) in upstreams.iter().cycle().zip(upstreams.iter().cycle().skip(1)) {
        let cause = wait_for_failure(&rollup, current.id, &mut stall_timeout).await;
        warn!(upstream = %current, cause, "the upstream has failed; it must be running, and replicate all of this node's rollups");
        metrics::counter!("interlane_replica_upstream_failures_total").increment(1);
        connect_upstream(rollup.network(), next);
    }
}

/// Returns why `upstream` has failed.
async fn wait_for_failure(rollup: &RollupHandle, upstream: NodeId, stall_timeout: &mut Duration) -> String {
    let (network, runtime) = (rollup.network(), rollup.network().runtime());
    let (mut connected_at, mut progressed_at) = (runtime.now(), runtime.now());
    // Only unready chains count, so that an upstream cannot withhold one rollup's batches behind another's progress.
    let sum_unready_numbers = || -> u64 {
        let unready = rollup.list_chains().into_iter().filter(|chain| chain.check_ready().is_err());
        unready.map(|chain| *chain.subscribe_finalized().borrow()).sum()
    };
    let mut block_count = sum_unready_numbers();
    let (mut timeout_count, mut timeout_times) = (rollup.count_submission_timeouts(), Vec::new());
    loop {
        runtime.sleep(CHECK_INTERVAL).await;
        let now = runtime.now();
        if std::mem::replace(&mut timeout_count, rollup.count_submission_timeouts()) < timeout_count {
            timeout_times.retain(|&time| now < time + SUBMISSION_TIMEOUT_WINDOW);
            timeout_times.push(now);
            if timeout_times.len() >= MAX_SUBMISSION_TIMEOUTS {
                return "forwarded transactions are not ordered".into();
            }
        }
        if network.is_connected(upstream) {
            connected_at = now;
        } else if now > connected_at + CONNECT_TIMEOUT {
            return "no connection".into();
        }
        let has_progressed = std::mem::replace(&mut block_count, sum_unready_numbers()) < block_count;
        match rollup.check_ready() {
            Ok(()) => (progressed_at, *stall_timeout) = (now, STALL_TIMEOUTS.0),
            Err(_) if has_progressed => progressed_at = now,
            Err(reason) if now > progressed_at + *stall_timeout + 4 * rollup.genesis().parameters.block_time() => {
                *stall_timeout = STALL_TIMEOUTS.1.min(2 * *stall_timeout);
                return reason.to_string();
            }
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn upstream_needs_a_key_a_host_and_a_port() {
        let key = NodeId([7; 32].into());
        for address in ["replica.example:9000", "[::1]:9000"] {
            let expected = Upstream { id: key, address: address.into() };
            assert_eq!(format!(" {expected}\n").parse::<Upstream>().unwrap(), expected);
        }
        for text in ["host:9000".into(), "0x12@host:9000".into(), format!("{key}@host"), format!("{key}@:9000")] {
            assert!(text.parse::<Upstream>().unwrap_err().to_string().contains("KEY@HOST:PORT"));
        }
    }
}
