//! The validators that propose next, which are all that need an operation that its sender repeats if it is lost.

use interlane_primitives::{NodeId, ValidatorEpoch, get_proposer_index};

/// The terms, from that of the newest certificate, whose proposers are listed. A follower is up to a term behind,
/// and a validator that has just stopped still looks connected.
const TERM_COUNT: usize = 6;

/// Returns the proposers from `view` on, until [`TERM_COUNT`] of them pass `is_connected`. The others' terms may be skipped.
///
/// Returns `None` if that saves little, or if terms are too short for a follower to predict.
pub(crate) fn list_next_proposers(
    epoch: &ValidatorEpoch,
    block_time_ms: u64,
    view: u64,
    is_connected: impl Fn(NodeId) -> bool,
) -> Option<Vec<NodeId>> {
    let (term_length, round_trip_ms) = (u64::from(epoch.parameters.term_length), epoch.parameters.round_trip_ms.into());
    let has_long_terms =
        term_length > 1 && (1..=term_length.saturating_mul(block_time_ms) / 2).contains(&round_trip_ms);
    if !has_long_terms || epoch.validators.len() <= TERM_COUNT + 2 {
        return None;
    }
    let mut validators = epoch.validators.clone();
    validators.sort_unstable();
    validators.rotate_left(get_proposer_index(epoch.number, epoch.validators.len() as u64, term_length, view));
    let (last_index, _) = validators.iter().enumerate().filter(|&(_, &node)| is_connected(node)).nth(TERM_COUNT - 1)?;
    validators.truncate(last_index + 1);
    Some(validators)
}

#[cfg(test)]
mod tests {
    use interlane_primitives::{ConsensusParameters, Hash};

    use super::*;

    #[test]
    fn lists_six_connected_proposers_and_those_between_them() {
        let list_indexes = |validator_count: u8, round_trip_ms, is_connected: fn(u8) -> bool| {
            let validators = (0..validator_count).rev().map(|index| NodeId(Hash::repeat_byte(index))).collect();
            let parameters = ConsensusParameters::for_round_trip(round_trip_ms, 50);
            let epoch = ValidatorEpoch { number: 1, first_log_index: 1, validators, parameters };
            let proposers = list_next_proposers(&epoch, 50, 49, |node| is_connected(node.0[0]))?;
            Some(Vec::from_iter(proposers.iter().map(|node| node.0[0])))
        };
        assert_eq!(list_indexes(10, 140, |_| true), Some(vec![8, 9, 0, 1, 2, 3]));
        assert_eq!(list_indexes(10, 140, |index| ![9, 0].contains(&index)), Some(vec![8, 9, 0, 1, 2, 3, 4, 5]));
        assert_eq!(list_indexes(10, 140, |index| index < 3), None);
        for (validator_count, round_trip_ms) in [(7, 140), (10, 0), (10, 40), (10, 5_000)] {
            assert_eq!(list_indexes(validator_count, round_trip_ms, |_| true), None);
        }
    }
}
