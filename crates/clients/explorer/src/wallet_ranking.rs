//! Orders the messages that endpoints list for a wallet, such that one endpoint can neither hide nor displace one.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use interlane_primitives::ChainId;
use interlane_rpc_types::MessageStatus;

use crate::tracking::MessageKey;

/// A message's time, then its index in a page. A page is newest first, so that orders the messages of one block.
pub(crate) type Position = (u64, Reverse<usize>);

pub(crate) fn get_timestamp_ms(message: &MessageStatus) -> u64 {
    message.queued.as_ref().or(message.delivered.as_ref()).map_or(0, |step| step.timestamp_ms)
}

/// The reported positions in each endpoint's page, by chain.
#[derive(Default)]
pub(crate) struct WalletPages(BTreeMap<ChainId, Vec<BTreeMap<MessageKey, Position>>>);

impl WalletPages {
    pub fn add_page(&mut self, chain: ChainId, messages: &[MessageStatus]) {
        let positions = messages
            .iter()
            .enumerate()
            .map(|(index, message)| ((message.source, message.id), (get_timestamp_ms(message), Reverse(index))));
        self.0.entry(chain).or_default().push(positions.collect());
    }

    /// Returns every listed message with its latest reported position, latest first. If a correct endpoint lists
    /// the message, that position is an upper bound.
    pub fn list_candidates(&self) -> Vec<(MessageKey, Position)> {
        let mut upper_bounds = BTreeMap::new();
        for (&key, &position) in self.0.values().flatten().flatten() {
            let upper_bound = upper_bounds.entry(key).or_insert(position);
            *upper_bound = position.max(*upper_bound);
        }
        let mut candidates = Vec::from_iter(upper_bounds);
        candidates.sort_by_key(|&(_, position)| Reverse(position));
        candidates
    }

    /// Returns the possible positions of a message with the proved `timestamp_ms`. Its index has no proof, so the
    /// range covers every page of `chain`. A page that omits the message puts it last.
    pub fn get_position_range(&self, chain: ChainId, key: MessageKey, timestamp_ms: u64) -> RangeInclusive<Position> {
        let last_index = Reverse(usize::MAX);
        let pages = self.0.get(&chain).into_iter().flatten();
        let indexes = pages.map(|page| page.get(&key).map_or(last_index, |&(_, index)| index));
        let [start, end] = [indexes.clone().min(), indexes.max()].map(|index| index.unwrap_or(last_index));
        (timestamp_ms, start)..=(timestamp_ms, end)
    }
}

/// Returns the position that `limit` of the `ranges` certainly reach, unless there are fewer.
pub(crate) fn find_cutoff<'a>(
    ranges: impl Iterator<Item = &'a RangeInclusive<Position>>,
    limit: usize,
) -> Option<Position> {
    let mut starts = Vec::from_iter(ranges.map(|range| Reverse(*range.start())));
    let index = limit.checked_sub(1).filter(|&index| index < starts.len())?;
    Some(starts.select_nth_unstable(index).1.0)
}

#[cfg(test)]
mod tests {
    use interlane_primitives::Hash;

    use super::*;

    const CHAIN: ChainId = ChainId(1);

    fn create_key(byte: u8) -> MessageKey {
        (CHAIN, Hash::repeat_byte(byte))
    }

    /// Returns the pages of one chain, each as its messages' ids and reported times.
    fn create_pages(pages: [&[(u8, u64)]; 2]) -> WalletPages {
        let create_page = |page: &[(u8, u64)]| {
            BTreeMap::from_iter(
                (0..).zip(page).map(|(index, &(byte, time))| (create_key(byte), (time, Reverse(index)))),
            )
        };
        WalletPages(BTreeMap::from([(CHAIN, pages.map(create_page).into())]))
    }

    #[test]
    fn one_endpoint_cannot_backdate_a_candidate() {
        let pages = create_pages([&[(2, 20), (1, 10)], &[(1, 10), (2, 0)]]);
        assert_eq!(pages.list_candidates()[0], (create_key(2), (20, Reverse(0))));
    }

    #[test]
    fn a_postdated_message_has_its_proved_time() {
        let pages = create_pages([&[(2, 20), (1, 10)], &[(1, 99), (2, 20)]]);
        let ranges = [(1, 10), (2, 20)].map(|(byte, time)| pages.get_position_range(CHAIN, create_key(byte), time));
        let cutoff = find_cutoff(ranges.iter(), 1).unwrap();
        assert_eq!(ranges.map(|range| *range.end() >= cutoff), [false, true]);
    }

    #[test]
    fn one_endpoint_cannot_displace_a_message_by_older_ones_of_its_block() {
        let pages = create_pages([&[(4, 10), (3, 10)], &[(1, 10), (2, 10)]]);
        let ranges = [1, 2, 3, 4].map(|byte| pages.get_position_range(CHAIN, create_key(byte), 10));
        let cutoff = find_cutoff(ranges.iter(), 2).unwrap();
        assert!(ranges[2..].iter().all(|range| *range.end() >= cutoff), "{ranges:?}");
    }
}
