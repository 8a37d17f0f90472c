//! Decides which nominated messages to prove, and which of them form a page.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};

use interlane_primitives::{Address, ChainId, MessageId};
use interlane_rpc_types::{MessagePage, MessageStatus, MessageStep};

use super::Reports;
use super::cursor::{Position, WalletCursor, get_position};

/// A message's source and id.
type MessageKey = (ChainId, MessageId);

/// One report of a message. Differing reports are separate candidates, so a false one does not replace a correct one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Candidate {
    /// If the report is correct, the message's position is at most this.
    upper_bound: Position,
    is_exact: bool,
    channel: (ChainId, ChainId),
    nonce: u64,
    id: MessageId,
}

impl Candidate {
    pub fn from_queue(source: ChainId, destination: ChainId, nonce: u64, id: MessageId) -> Self {
        Self { upper_bound: [u64::MAX; 6], is_exact: false, channel: (source, destination), nonce, id }
    }

    /// A destination that does not follow the source knows only the delivery, which is not before the sending.
    pub fn from_report(report: &MessageStatus) -> Self {
        let (mut upper_bound, is_exact) = (get_position(report), report.queued.is_some());
        if !is_exact {
            upper_bound[1..].fill(u64::MAX);
        }
        Self { upper_bound, is_exact, ..Self::from_queue(report.source, report.destination, report.nonce, report.id) }
    }

    fn get_key(&self) -> MessageKey {
        (self.channel.0, self.id)
    }
}

/// Returns the step by which the index of `chain` has `report`.
fn get_local_step(chain: ChainId, report: &MessageStatus) -> Option<&MessageStep> {
    if report.source == chain { report.queued.as_ref() } else { report.delivered.as_ref() }
}

pub(super) struct Ranking<T> {
    wallet: Address,
    end: Position,
    limit: usize,
    requested: BTreeSet<MessageKey>,
    /// The result of each successful lookup, which is `None` for an invented message or that of another wallet.
    positions: BTreeMap<MessageKey, Option<Position>>,
    /// The newest `limit` proved messages before `end`.
    messages: BTreeMap<Position, T>,
    /// For each channel, the positions of its proved sendings by nonce. A lower nonce has a lower position.
    channels: BTreeMap<(ChainId, ChainId), BTreeMap<u64, Position>>,
}

impl<T: Borrow<MessageStatus>> Ranking<T> {
    pub fn new(wallet: Address, end: Position, limit: usize) -> Self {
        let (requested, positions, messages, channels) = Default::default();
        Self { wallet, end, limit, requested, positions, messages, channels }
    }

    /// Returns the position that a message must exceed to enter a full page.
    fn get_cutoff(&self) -> Option<Position> {
        self.messages.keys().next().copied().filter(|_| self.messages.len() == self.limit)
    }

    /// Removes the newest of `candidates` until `max_count` of them need a lookup. Returns those, unless there are none.
    pub fn select_lookups(
        &mut self,
        candidates: &mut BTreeSet<Candidate>,
        max_count: usize,
    ) -> Option<Vec<MessageKey>> {
        let (mut keys, cutoff) = (Vec::new(), self.get_cutoff());
        while keys.len() < max_count
            && let Some(candidate) = candidates.pop_last().filter(|candidate| Some(candidate.upper_bound) > cutoff)
        {
            let sendings = self.channels.get(&candidate.channel);
            let successor = sendings.and_then(|sendings| sendings.range(candidate.nonce..).next());
            let is_too_old = successor.is_some_and(|(_, &position)| Some(position) <= cutoff);
            let is_too_new = candidate.is_exact && candidate.upper_bound >= self.end;
            if !is_too_old && !is_too_new && self.requested.insert(candidate.get_key()) {
                keys.push(candidate.get_key());
            }
        }
        (!keys.is_empty()).then_some(keys)
    }

    pub fn add_result(&mut self, key: MessageKey, result: Option<T>) {
        let involves_wallet = |proved: &T| {
            let content = proved.borrow().content.as_ref();
            content.is_none_or(|content| [content.sender, content.recipient].contains(&self.wallet))
        };
        let Some(proved) = result.filter(involves_wallet) else {
            self.positions.insert(key, None);
            return;
        };
        let (message, position) = (proved.borrow(), get_position(proved.borrow()));
        self.positions.insert(key, Some(position));
        if message.queued.is_some() {
            self.channels.entry((message.source, message.destination)).or_default().insert(message.nonce, position);
        }
        if position < self.end {
            self.messages.insert(position, proved);
        }
        if self.messages.len() > self.limit {
            self.messages.pop_first();
        }
    }

    /// Returns whether the entries after `page` of the index of `chain` can enter the list. That index is in the order
    /// of deliveries, so it must be read back to the oldest listed sending. A page with a false entry is not continued.
    pub fn needs_next_page(&self, chain: ChainId, page: &MessagePage) -> bool {
        let is_false = |report: &MessageStatus| self.positions.get(&(report.source, report.id)) == Some(&None);
        let last_step = page.messages.last().and_then(|report| get_local_step(chain, report));
        let has_reached_cutoff =
            last_step.zip(self.get_cutoff()).is_some_and(|(step, cutoff)| step.timestamp_ms < cutoff[0]);
        page.next_cursor.is_some() && !has_reached_cutoff && !page.messages.iter().any(is_false)
    }

    /// Returns the cursor after this page, which began at `cursor`, unless nothing older has been nominated.
    pub fn find_next_cursor(
        &self,
        cursor: &WalletCursor,
        reports: &Reports,
        backlog: &[Candidate],
    ) -> Option<WalletCursor> {
        let end = self.get_cutoff()?;
        let is_older = |candidate: &Candidate| match self.positions.get(&candidate.get_key()) {
            Some(position) => position.is_some_and(|position| position < end),
            None => !candidate.is_exact || candidate.upper_bound < end,
        };
        let (mut end_blocks, mut has_older) = (cursor.end_blocks.clone(), false);
        for (&chain, pages) in reports.iter().filter(|(_, pages)| pages.iter().any(|page| !page.messages.is_empty())) {
            let find_last_block = |page: &MessagePage| match page
                .messages
                .iter()
                .find(|report| is_older(&Candidate::from_report(report)))
            {
                Some(report) => Some(get_local_step(chain, report).map_or(u64::MAX, |step| step.block_number)),
                None => page.next_cursor.map(|next| next.block_number),
            };
            // An endpoint that reports too high a block only makes the next page read more.
            let last_block = pages.iter().filter_map(find_last_block).max();
            has_older |= last_block.is_some();
            end_blocks.insert(chain, last_block.map_or(0, |block| block.saturating_add(1)));
        }
        for candidate in backlog.iter().filter(|candidate| is_older(candidate)) {
            // It can be delivered, in a new block, before the next page is read.
            end_blocks.remove(&candidate.channel.1);
            has_older = true;
        }
        has_older.then_some(WalletCursor { end, end_blocks })
    }

    pub fn into_messages(self) -> Vec<T> {
        self.messages.into_values().rev().collect()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Returns a message from chain 1 to chain 2, which is alone in its transaction.
    fn create_message(nonce: u8, timestamp_ms: u64) -> MessageStatus {
        let id = MessageId::repeat_byte(nonce);
        let step =
            json!({ "blockNumber": 1, "timestampMs": timestamp_ms, "transactionHash": id, "transactionIndex": nonce });
        let fields =
            json!({ "id": id, "source": 1, "destination": 2, "nonce": nonce, "status": "sent", "queued": step });
        serde_json::from_value(fields).unwrap()
    }

    /// Returns the nonces of the newest `limit` of `sent` that `reports` nominate, and the number of lookups.
    fn rank_reports(sent: &[MessageStatus], reports: &[MessageStatus], limit: usize) -> (Vec<u64>, usize) {
        let mut ranking = Ranking::new(Address::ZERO, WalletCursor::default().end, limit);
        let mut candidates = reports.iter().map(Candidate::from_report).collect();
        while let Some(keys) = ranking.select_lookups(&mut candidates, 1) {
            ranking.add_result(keys[0], sent.iter().find(|message| message.id == keys[0].1).cloned());
        }
        let lookup_count = ranking.requested.len();
        (ranking.into_messages().iter().map(|message| message.nonce).collect(), lookup_count)
    }

    #[test]
    fn one_endpoint_can_neither_backdate_nor_postdate_a_message() {
        let sent = [create_message(1, 10), create_message(2, 20)];
        for lie in [create_message(2, 0), create_message(1, 99), create_message(3, 99)] {
            assert_eq!(rank_reports(&sent, &[&sent[..], &[lie]].concat(), 1).0, [2]);
        }
    }

    #[test]
    fn one_endpoint_cannot_displace_a_message_by_older_ones_of_its_block() {
        let sent = [1, 2, 3, 4].map(|nonce| create_message(nonce, 10));
        let mut lies = sent[..2].to_vec();
        lies.iter_mut().for_each(|lie| lie.queued.as_mut().unwrap().transaction_index += 9);
        assert_eq!(rank_reports(&sent, &[&sent[2..], &lies].concat(), 2).0, [4, 3]);
    }

    #[test]
    fn a_late_backlog_needs_only_the_lookups_of_its_last_messages() {
        let sent = Vec::from_iter((0..100).map(|nonce| create_message(nonce, nonce.into())));
        let report_delivery = |message: &MessageStatus| MessageStatus {
            queued: None,
            delivered: create_message(0, 500).queued,
            ..message.clone()
        };
        assert_eq!(rank_reports(&sent, &Vec::from_iter(sent.iter().map(report_delivery)), 2), (vec![99, 98], 2));
    }
}
