//! When a polling client learns of each result: with the first answer to a query that it sent after the result.

use crate::record::OperationRecord;

/// One status query.
#[derive(Clone, Copy, Debug)]
pub struct Poll {
    pub operation_index: usize,
    pub send_time_us: i64,
}

/// For each operation, the send time and the answer time of the polls that reported something new.
pub struct PollLog(Vec<Vec<(i64, i64)>>);

fn iter_result_times(entry: &mut OperationRecord) -> impl Iterator<Item = &mut i64> {
    let message_times = entry.messages.iter_mut().flat_map(|message| {
        message.delivery.iter_mut().map(|delivery| &mut delivery.time_us).chain(&mut message.return_time_us)
    });
    entry.receipt.iter_mut().map(|receipt| &mut receipt.time_us).chain(message_times)
}

impl PollLog {
    /// Returns a log without answers.
    pub fn new(operation_count: usize) -> Self {
        Self(vec![Vec::new(); operation_count])
    }

    /// Records that a node answered `poll` at `time_us`.
    pub fn add_answer(&mut self, poll: Poll, time_us: i64) {
        self.0[poll.operation_index].push((poll.send_time_us, time_us));
    }

    /// Returns whether `entry` has a result that no answer covers.
    pub fn has_unreported_result(&self, operation_index: usize, entry: &mut OperationRecord) -> bool {
        iter_result_times(entry).any(|time_us| self.find_report_time_us(operation_index, *time_us).is_none())
    }

    /// Replaces the time of each result with that of its report, or else with `end_us`.
    pub fn delay_results(&self, operations: &mut [OperationRecord], end_us: i64) {
        for (operation_index, entry) in operations.iter_mut().enumerate() {
            for time_us in iter_result_times(entry) {
                *time_us = self.find_report_time_us(operation_index, *time_us).unwrap_or(end_us);
            }
        }
    }

    fn find_report_time_us(&self, operation_index: usize, result_time_us: i64) -> Option<i64> {
        let answers = self.0[operation_index].iter().filter(|(send_time_us, _)| *send_time_us >= result_time_us);
        answers.map(|&(_, answer_time_us)| answer_time_us).min()
    }
}
