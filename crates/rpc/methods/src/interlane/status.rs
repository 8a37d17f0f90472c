//! The status of messages, by id, nonce, transaction or wallet.

use std::sync::Arc;

use interlane_channel::OutboxStore;
use interlane_execution::abi::describe_revert;
use interlane_execution::{ChainBlock, ChainState};
use interlane_history::{HistoryError, Step, StepKind, Term, iter_steps};
use interlane_primitives::{Address, ChainId, ChannelRecord, Hash, MessageId, QueueEntries, QueueId, QueueKind};
use interlane_rpc_types::{ErrorCode, MessagePage, MessageStatus, MessageStep, PageCursor, PageRequest, Status};

use super::outcomes::get_status_after;
use crate::error::{Result, RpcError};
use crate::view::View;

const DEFAULT_PAGE_SIZE: usize = 25;
const MAX_PAGE_SIZE: usize = 100;

pub(super) fn create_status(
    id: MessageId,
    source: ChainId,
    destination: ChainId,
    nonce: u64,
    status: Status,
) -> MessageStatus {
    let waiting_for = match status {
        Status::Pending => Some(format!("the base layer to finalize its block on chain {source}")),
        Status::Unknown => Some(format!("an answer from chain {destination}")),
        Status::Sent => Some(format!("a relayer to deliver it to chain {destination}, and finality there")),
        Status::Reverted | Status::Expired => {
            Some(format!("a relayer to deliver its return to chain {source}, and finality there"))
        }
        Status::Executed | Status::Returned | Status::Refunded => None,
    };
    MessageStatus {
        id,
        source,
        destination,
        nonce,
        status,
        waiting_for,
        content: None,
        parent_message: None,
        queued: None,
        delivered: None,
        returned: None,
        revert_data: None,
        revert_reason: None,
    }
}

/// Returns what `step`, of a receipt of `block`, says about its message.
fn describe_step(block: &ChainBlock, step: Step, status: Status) -> MessageStatus {
    let (Step { id, peer, nonce, receipt, .. }, header) = (step, &block.header);
    let mut location = MessageStep {
        block_number: header.number,
        timestamp_ms: header.timestamp_ms,
        transaction_hash: receipt.hash,
        transaction_index: block.receipts.element_offset(receipt).expect("`step` borrows from `block`") as u64,
        follow_on_messages: Vec::new(),
    };
    if !matches!(step.kind, StepKind::Queued(_)) {
        location.follow_on_messages.extend(receipt.sent_messages.iter().map(|sent| sent.id));
    }
    match step.kind {
        StepKind::Queued(message) => MessageStatus {
            content: Some(message.clone().into()),
            parent_message: Step::from_origin(receipt).map(|parent| parent.id),
            queued: Some(location),
            ..create_status(id, header.chain, peer, nonce, status)
        },
        StepKind::Delivered(..) => MessageStatus {
            delivered: Some(location),
            revert_data: (status == Status::Reverted).then(|| receipt.revert_data.clone().into()),
            revert_reason: describe_revert(&receipt.revert_data).filter(|_| status == Status::Reverted),
            ..create_status(id, peer, header.chain, nonce, status)
        },
        StepKind::Returned(_) => {
            MessageStatus { returned: Some(location), ..create_status(id, header.chain, peer, nonce, status) }
        }
    }
}

pub(crate) fn describe_finalized_step(block: &ChainBlock, step: Step) -> MessageStatus {
    describe_step(block, step, get_status_after(step.kind))
}

/// Returns what the finalized `block` says about the message with `id`.
pub(crate) fn describe_message(block: &ChainBlock, id: MessageId) -> Option<MessageStatus> {
    Some(describe_finalized_step(block, iter_steps(block).find(|step| step.id == id)?))
}

pub(super) fn find_channel(state: &ChainState, peer: ChainId) -> ChannelRecord {
    state.channels().iter_records().map(|(_, &record)| record).find(|record| record.peer == peer).unwrap_or_default()
}

impl View {
    /// Answers `interlane_getMessageStatus`.
    pub fn get_message_status(&self, id: MessageId) -> Result<Option<MessageStatus>> {
        self.confirm_lookup(id, self.find_status(id)?)?.map(|status| self.check_earlier_steps(status)).transpose()
    }

    /// Answers `interlane_getMessagesByTransaction`.
    pub fn get_messages_by_transaction(&self, hash: Hash) -> Result<Option<Vec<MessageStatus>>> {
        let statuses = self.find_statuses_by_transaction(hash)?;
        if statuses.is_none() {
            self.check_not_dropped(hash)?;
        }
        self.confirm_lookup(hash, statuses)
    }

    /// Returns the message's finalized steps on this chain alone.
    pub(super) fn find_local_status(&self, id: MessageId) -> Result<Option<MessageStatus>> {
        Ok(self.find_all(id)?.message.map(Arc::unwrap_or_clone))
    }

    /// Adds the steps on the channel's other chain, if this node hosts it.
    ///
    /// A status never goes back. If the node may lack a later step, the known steps are the data of an error.
    fn add_peer_steps(&self, mut status: MessageStatus) -> Result<MessageStatus> {
        let is_source = status.source == self.chain_id();
        let peer_id = if is_source { status.destination } else { status.source };
        let is_open = |status: &MessageStatus| status.status != Status::Pending && !status.status.is_terminal();
        let peer = match self.node.find_view(peer_id) {
            None => None,
            Some(Err(error)) if is_open(&status) => return Err(error.with_data(&status)),
            Some(result) => result.ok().map(|peer| View { allows_blocking: self.allows_blocking, ..peer }),
        };
        // A destination has no step of a message that it has not consumed.
        let may_have_step =
            |peer: &&View| !is_source || status.nonce < find_channel(&peer.state, status.source).consumed_messages;
        if let Some(peer) = peer.as_ref().filter(may_have_step) {
            status = peer.find_local_status(status.id)?.into_iter().fold(status, MessageStatus::merge);
        }
        if !is_open(&status) {
            return Ok(status);
        }
        let (source, destination) = if is_source { (Some(self), peer.as_ref()) } else { (peer.as_ref(), Some(self)) };
        if let Some(source) = source {
            source.check_later_steps(destination, &status).map_err(|error| error.with_data(&status))?;
        }
        if let (None, Some(text)) = (&peer, &mut status.waiting_for) {
            text.push_str(&format!(" (the answering node does not follow chain {peer_id})"));
        } else if let Some(peer) = peer.filter(|_| status.status == Status::Sent) {
            let state = peer.handle.get_pending_state().unwrap_or(peer.state);
            let next_nonce = find_channel(&state, status.source).consumed_messages;
            if status.nonce < next_nonce {
                status.waiting_for = Some(format!("the base layer to finalize its delivery on chain {peer_id}"));
            } else if status.nonce > next_nonce {
                let count = status.nonce - next_nonce;
                status.waiting_for =
                    Some(format!("a relayer to deliver {count} earlier on its channel, from nonce {next_nonce}"));
            }
        }
        Ok(status)
    }

    /// Checks, on the message's source, that no block that this node lacks can hold the step after `status`.
    fn check_later_steps(&self, destination: Option<&View>, status: &MessageStatus) -> Result<()> {
        let return_count = find_channel(&self.state, status.destination).consumed_returns;
        let is_unreturned = match destination {
            Some(destination) if status.status == Status::Sent => {
                let is_consumed = status.nonce < find_channel(&destination.state, status.source).consumed_messages;
                return if is_consumed { destination.history.check_retained(0) } else { Ok(()) };
            }
            Some(destination) => {
                self.check_blocking()?;
                let queue = QueueId { producer: status.destination, consumer: status.source, kind: QueueKind::Returns };
                let next = destination.history.read_entries(queue, return_count..return_count + 1, usize::MAX);
                matches!(next, Ok(QueueEntries::Returns(next)) if next.iter().any(|entry| entry.nonce <= status.nonce))
            }
            None => return_count == 0,
        };
        let next_number = status.queued.as_ref().map_or(0, |step| step.block_number + 1);
        if is_unreturned { Ok(()) } else { self.history.check_retained(next_number) }
    }

    /// Returns `status`, unless it lacks an earlier step on a hosted chain. It is then the data of an error.
    fn check_earlier_steps(&self, status: MessageStatus) -> Result<MessageStatus> {
        let lacks_delivery = status.status > Status::Sent && status.delivered.is_none();
        for (chain, is_missing) in [(status.source, status.queued.is_none()), (status.destination, lacks_delivery)] {
            if is_missing && let Some(view) = self.node.find_view(chain) {
                let result = view.and_then(|view| view.history.check_retained(0));
                result.map_err(|error| error.with_data(&status))?;
            }
        }
        Ok(status)
    }

    /// Returns the status of a message that this chain queued, even speculatively, or consumed.
    pub(super) fn find_status(&self, id: MessageId) -> Result<Option<MessageStatus>> {
        let find_pending = || {
            let (block, index) = self.find_speculative_receipt(id)?;
            let step = Step::iter_queued(&block.receipts[index]).find(|step| step.id == id)?;
            Some(describe_step(&block, step, Status::Pending))
        };
        // A block enters the history before it leaves the speculative ones, so this order misses none.
        let find_newer = || self.iter_newer_blocks().find_map(|block| describe_message(&block, id));
        let status = self.find_local_status(id)?.or_else(find_pending).or_else(find_newer);
        let status = match status {
            None if self.history.get_earliest_number() > 1 => self.find_pruned_status(id)?,
            status => status,
        };
        status.map(|status| self.add_peer_steps(status)).transpose()
    }

    /// Like [`Self::find_status`], for a message that is known to exist. After pruning, a lookup can find a receipt
    /// without its messages.
    pub(super) fn get_status(&self, id: MessageId) -> Result<MessageStatus> {
        self.find_status(id)?.ok_or_else(|| RpcError::describe_pruned_message(id))
    }

    /// Returns the status of a message that is in the outbox, although this node lacks the block that queued it.
    fn find_pruned_status(&self, id: MessageId) -> Result<Option<MessageStatus>> {
        self.check_blocking()?;
        for (destination, nonce) in self.list_outbox_candidates(id)? {
            if let Some(status) = self.find_outbox_status(destination, nonce)?.filter(|status| status.id == id) {
                return Ok(Some(status));
            }
        }
        Ok(None)
    }

    pub(super) fn find_status_by_nonce(&self, destination: ChainId, nonce: u64) -> Result<Option<MessageStatus>> {
        let status = self.find_outbox_status(destination, nonce)?;
        status.map(|status| self.check_earlier_steps(self.add_peer_steps(status)?)).transpose()
    }

    /// Returns the steps on this chain of the outbox's message at `nonce`.
    fn find_outbox_status(&self, destination: ChainId, nonce: u64) -> Result<Option<MessageStatus>> {
        let queue = QueueId { producer: self.chain_id(), consumer: destination, kind: QueueKind::Messages };
        let entries = self.history.read_entries(queue, nonce..nonce.saturating_add(1), usize::MAX)?;
        let QueueEntries::Messages(mut messages) = entries else { return Ok(None) };
        let Some(message) = messages.pop() else { return Ok(None) };
        // The outbox keeps an unresolved message after its block is pruned.
        let id = message.compute_id(self.state.channels().network_id());
        let sent = create_status(id, self.chain_id(), destination, nonce, Status::Sent);
        let sent = MessageStatus { content: Some(message.into()), ..sent };
        Ok(Some(self.find_local_status(id)?.into_iter().fold(sent, MessageStatus::merge)))
    }

    fn find_statuses_by_transaction(&self, hash: Hash) -> Result<Option<Vec<MessageStatus>>> {
        if let Some(summary) = self.find_summary(hash)? {
            if summary.sent_ids.len() > 1 {
                self.check_blocking()?;
            }
            return (summary.sent_ids.iter())
                .map(|&id| self.check_earlier_steps(self.get_status(id)?))
                .collect::<Result<_>>()
                .map(Some);
        }
        Ok(self.find_pending_receipt(hash).map(|(block, index)| {
            let steps = Step::iter_queued(&block.receipts[index]);
            steps.map(|step| describe_step(&block, step, Status::Pending)).collect()
        }))
    }

    pub(super) fn find_statuses_by_wallet(&self, wallet: Address, page: PageRequest) -> Result<MessagePage> {
        let limit = page.limit.unwrap_or(DEFAULT_PAGE_SIZE);
        if !(1..=MAX_PAGE_SIZE).contains(&limit) {
            let message = format!("limit is {limit}, expected 1 to {MAX_PAGE_SIZE}");
            return Err(RpcError::new(ErrorCode::InvalidParameters, message));
        }
        // A page holds the steps before its cursor.
        let end = page.cursor.unwrap_or(PageCursor { block_number: u64::MAX, event_index: 0 });
        let last_number = end.block_number.min(self.number());
        let numbers = self.history.search_blocks(Term::Wallet(wallet), 0..=last_number, limit + 2)?;
        let (mut messages, earliest_block) = (Vec::new(), self.history.get_earliest_number());
        for &block_number in numbers.iter().rev() {
            let block = match self.history.get_block(block_number) {
                Err(HistoryError::BlockPruned { .. }) => continue,
                result => result?,
            };
            let steps: Vec<_> = (0..).zip(block.iter().flat_map(|block| iter_steps(block))).collect();
            for (event_index, step) in steps.into_iter().rev() {
                let is_listed = step.wallet == wallet && !matches!(step.kind, StepKind::Returned(_));
                if !is_listed || (PageCursor { block_number, event_index }) >= end {
                    continue;
                } else if messages.len() == limit {
                    let next_cursor = Some(PageCursor { block_number, event_index: event_index + 1 });
                    return Ok(MessagePage { messages, earliest_block, next_cursor });
                }
                // A page promises to be complete only from `earliest_block` on.
                match block_number < earliest_block {
                    true => match self.find_status(step.id) {
                        Err(error) if error.0.code() == ErrorCode::PrunedHistory as i32 => {}
                        status => messages.extend(status?),
                    },
                    false => messages.push(self.get_status(step.id)?),
                }
            }
        }
        let next_cursor = (numbers.len() == limit + 2).then(|| PageCursor { block_number: numbers[0], event_index: 0 });
        Ok(MessagePage { messages, earliest_block, next_cursor })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::harness::*;
    use crate::test_node::TestNode;

    #[test]
    fn a_message_that_is_finalized_during_a_query_is_found() {
        run_cluster(async |mut cluster| {
            let operator = TestNode::new(&cluster);
            cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 1).await;
            cluster
                .simulation
                .wait_until(TIMEOUT, || !cluster.get_chain(OPERATOR, SOURCE).list_pending_blocks().is_empty())
                .await;
            let view = operator.node.find_view(SOURCE).unwrap().unwrap();
            let id = view.handle.list_pending_blocks()[0].receipts[0].sent_messages[0].id;
            cluster.sleep_ms(1_000).await;
            assert_eq!(view.get_message_status(id).unwrap().map(|message| message.status), Some(Status::Sent));
        });
    }

    #[test]
    fn a_message_whose_block_is_restored_during_a_query_is_not_denied() {
        let configure = |config: &mut interlane_rollup::Config| config.max_replay_duration = std::time::Duration::ZERO;
        run_configured_cluster(configure, async |mut cluster| {
            cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 1).await;
            cluster.sleep_ms(1_000).await;
            let history = TestNode::new(&cluster).node.find_view(SOURCE).unwrap().unwrap().history;
            let id = history.get_block(1).unwrap().unwrap().receipts[0].sent_messages[0].id;
            let operator = TestNode::rebuild_without_blocks(&mut cluster).await;
            let get_view = || operator.node.find_view(SOURCE).unwrap().unwrap();
            let spanning_view = get_view();
            let missed = spanning_view.find_local_status(id).unwrap();
            assert_eq!(missed, None);
            cluster.simulation.wait_until(TIMEOUT, || get_view().history.get_earliest_number() == 1).await;
            let result = spanning_view.confirm_lookup(id, missed).map_err(|error| error.0.code());
            assert_eq!(result, Err(ErrorCode::PrunedHistory as i32));
            assert_eq!(get_view().get_message_status(id).unwrap().map(|message| message.status), Some(Status::Sent));
        });
    }
}
