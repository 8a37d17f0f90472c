//! Relays one channel until its current messages have final outcomes, and then stops.

use std::ops::Range;

use interlane_follower::BaseClient;
use interlane_network::Network;
use interlane_primitives::{ChainId, Genesis, Height, QueueId, QueueKind};

use crate::relayer::Relayer;
use crate::{Config, RelayError};

/// What was resolved while [`clear_channel`] ran, by it or by other relayers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClearingReport {
    /// The nonces that the destination consumed.
    pub message_nonces: Range<u64>,
    /// The returns that the source consumed.
    pub return_count: u64,
    /// The messages and returns that this call submitted, repeats included.
    pub submitted_count: u64,
    /// A finalized base height at which every outcome holds.
    pub finalized_height: Height,
}

/// Relays the committed messages from `source` to `destination`, and their returns, until the outcomes are finalized.
///
/// With `last_nonce`, only that message and its predecessors are relayed. The caller applies a timeout.
pub async fn clear_channel(
    network: &Network,
    genesis: &Genesis,
    source: ChainId,
    destination: ChainId,
    last_nonce: Option<u64>,
) -> Result<ClearingReport, RelayError> {
    let config = Config { channel: Some((source, destination)), ..Config::default() };
    let mut relayer = Relayer::connect(network.clone(), &BaseClient::new(network, genesis)?, config).await;
    for chain in [source, destination] {
        relayer.view.registry().find_chain(chain).ok_or(RelayError::UnknownChain(chain))?;
    }
    relayer.nonce_limit = last_nonce.map_or(u64::MAX, |nonce| nonce.saturating_add(1));

    let messages = QueueId { producer: source, consumer: destination, kind: QueueKind::Messages };
    let returns = QueueId { producer: destination, consumer: source, kind: QueueKind::Returns };
    let message_nonces = wait_for_backlog(&mut relayer, messages).await;
    if let Some(nonce) = last_nonce.filter(|&nonce| nonce >= message_nonces.end) {
        return Err(RelayError::UnknownMessage { nonce, message_count: message_nonces.end });
    }
    let first_return = relayer.get_backlog(returns).map_or(0, |backlog| backlog.start);
    wait_until_consumed(&mut relayer, messages, message_nonces.end).await;
    let return_end = wait_for_backlog(&mut relayer, returns).await.end;
    wait_until_consumed(&mut relayer, returns, return_end).await;
    Ok(ClearingReport {
        message_nonces: message_nonces.start.min(message_nonces.end)..message_nonces.end,
        return_count: return_end.saturating_sub(first_return),
        submitted_count: relayer.report_status().submitted_count,
        finalized_height: relayer.view.finalized().header.height,
    })
}

/// Returns the backlog of `queue` under blocks that are at least as high as the current head.
async fn wait_for_backlog(relayer: &mut Relayer, queue: QueueId) -> Range<u64> {
    let height = relayer.view.head().header.height;
    loop {
        let is_current = |chain| relayer.find_records(chain).is_some_and(|span| span.last.height >= height);
        match relayer.get_backlog(queue) {
            Some(backlog) if is_current(queue.producer) && is_current(queue.consumer) => return backlog,
            _ => relayer.run_until_next_block().await,
        }
    }
}

/// Returns once a finalized block has consumed `count` entries of `queue`, or all that a reorg has left.
async fn wait_until_consumed(relayer: &mut Relayer, queue: QueueId, count: u64) {
    loop {
        let backlog = wait_for_backlog(relayer, queue).await;
        let consumed_under = relayer.find_records(queue.consumer).filter(|_| backlog.start >= count.min(backlog.end));
        if let Some(span) = consumed_under {
            while relayer.view.finalized().header.height < span.first.height {
                relayer.run_until_next_block().await;
            }
            if relayer.view.get_chains_root(span.first).is_some() {
                return;
            }
        }
        relayer.run_until_next_block().await;
    }
}
